# The TypeScript client never wrote again once its state directory was removed

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** Every commit was `unknown`, with ENOENT.

**Cause.** The directory was made only at the start.

**Fix.** A save makes it again if it is missing.

**Test.** In `clients/typescript/test/links.test.ts`: "a state directory that is removed is made again".

**Cost.** One `access` call for each save.
