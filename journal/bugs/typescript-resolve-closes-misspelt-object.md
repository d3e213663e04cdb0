# The TypeScript client closed an ID on a misspelt object, and one damaged intent hid the rest

Status: fixed

**Found by:** A reading of the project's own journal.

**How it showed.** `resolve` gave a signed `closed` for a change that had committed under the right name. `pending()` threw at the first damaged file.

**Cause.** Only the command had the guard, and the listing read each intent whole.

**Fix.** `resolve` is `unknown` if the object has no version, and the ID has an intent for another. `pending()` lists a damaged intent by its file's name.

**Test.** In `clients/typescript/test/links.test.ts`: "an intent keeps its ID from being closed on a misspelt object, and is listed even if damaged".

**Cost.** A `resolve` of an object that the client has never seen lists the intents.
