# After a change of the CA, the TypeScript client dropped its proofs

Status: fixed

**Found by:** Independent testing of the clients.

**How it showed.** The client had proof of version 2. The cluster was restored to version 1, and its CA was replaced. The client was then served version 1, and committed another version 2, with no `LossError`. The Go client was told.

**Cause.** The client verified a saved proof against its present CA, and took any failure for a torn file. The new CA doesn't list the signers from before the restore, or those of removed nodes.

**Fix.** A saved proof is checked only for damage: its certificate's ID, its path and its signature. The shard judges the signer, as it does for the Go client.

**Test.** "a proof whose signer the present CA doesn't list still shows a loss", in `clients/typescript/test/cluster.test.ts`.

**Cost.** None.
