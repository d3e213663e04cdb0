# A kept ciphertext took the credit that its own retry needed

Status: fixed

**Found by:** the simulator, seed 1424, and seed 12 of `TestShortRetentionsBesideBackupsAndRepairs`. It showed once [smaller ciphertexts were kept](concurrent-slow-puts-starve.md).
`TestRepairAcrossTwoChangesOfMembers` met it too, with `-first 5`: the blocked writer held its object's turn, so another writer timed out.

**How it showed.** With no fault, a `Put` never ended. Each shortened attempt waited 3 s, by when the key had rotated.

**Cause.** The connection kept a ciphertext that was larger than its credit, and so could not read the attempt that referred to it. With the default limits that takes a name or a node whose byte budget is spent.

**Fix.** A ciphertext is kept only if the connection then still has its floor of credit.

**Test.** `frontend.TestACiphertextIsKeptOnlyIfTheNextAttemptCanStillBeRead`

**Cost.** While a node's byte budget is spent, a slow attempt is uploaded again.
