# A version that the new epoch had shown was later reported as possibly lost

Status: fixed

**Found by:** Independent testing with a record of clients' calls, on restored clusters with a history retention.

**How it showed.** A client read a version after a loss, or looked up its receipt. Once the retention had dropped that version, the client got an uncertain `LossError` for it.

**Cause.** A client kept its old epoch's proof when the new epoch proved the same head, and remembered the new epoch only until it ended. A receipt that it looked up counted only for the epoch that had made it.

**Fix.** The later epoch's proof of a head replaces the earlier. A running client also remembers which epoch has answered with a receipt.
At first that memory even kept a later read from replacing the proof. It also left a client in doubt that had only looked the receipt up, resolved its ID or repeated its commit, and then restarted. So if such a receipt is the newest proof, the client also reads the new epoch's state.
The verdict does not depend on that read. If it failed, a restarted client could still be told of a possible loss, as a review of this journal pointed out. So the epoch that has answered is now stored too. The TypeScript client had the same faults, and has the same fix.

**Test.** `ledgerlock.TestARestartedClientRemembersTheEpochThatHasRepeatedItsReceipt`, `scenario.TestAVersionThatTheNewEpochHasShownIsNotDoubted`, `ledgerlock.TestAVerdictWaitsOnlyBrieflyForALaterEpochsProof`, and two tests of later epochs in `clients/typescript/test/cluster.test.ts`.

**Cost.** One more record in the state directory for each object, after a loss. The first such receipt of an object costs one more round trip, of 2 s at most.
