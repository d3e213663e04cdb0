# TypeScript's verdicts from a rehearsal did not say so

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** They lacked the field `rehearsal`, and each client's `verify` refused the other's.

**Cause.** The field was never added to the TypeScript client.

**Fix.** A verified statement carries its CA's tag into the verdict.

**Test.** In `clients/typescript/test/links.test.ts`: "a rehearsal's verdicts say so, as the Go command's do".

**Cost.** None.
