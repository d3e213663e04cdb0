# The TypeScript client could not move 1 MiB over 100 kB/s

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** Reads and commits timed out after 30 s, though the transfer needs 11.

**Cause.** A reply that was still arriving was given up and asked for again. A Ping behind an upload got no answer in time, so the connection was closed.

**Fix.** A call waits while bytes arrive. A Ping gets more time for each byte ahead of it, at an assumed 64 kB/s, which halves whenever that was too little.

**Test.** In `clients/typescript/test/links.test.ts`: "a slow upload is sent once" and "a slow download is waited for".

**Cost.** By its constants, a connection that dies during an upload of 1 MiB is given up after 18 s, and was after 2. A lost reply is asked for again after 2 s, and was after 1.
