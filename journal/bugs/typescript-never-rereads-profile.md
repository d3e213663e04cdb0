# A running TypeScript client never took up a new profile

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** After the CA was replaced it was shut out until its program restarted.

**Cause.** The profile was read once.

**Fix.** It is read again for each connection, and taken if it is of the same cluster.

**Test.** In `clients/typescript/test/links.test.ts`: "a running client takes up a profile from a new CA".

**Cost.** One read of a small file for each connection.
