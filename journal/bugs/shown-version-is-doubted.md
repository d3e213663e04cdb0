# A version that the new epoch had shown was later reported as possibly lost

Status: fixed

**Found by:** Independent testing with a record of clients' calls, on restored clusters with a history retention.

**How it showed.** A client read a version after a loss, or looked up its receipt. Once the retention had dropped that version, the client got an uncertain `LossError` for it.

**Cause.** A client kept its old epoch's proof when the new epoch proved the same head, and remembered the new epoch only until it ended. A receipt that it looked up counted only for the epoch that had made it.

**Fix.** The later epoch's proof of a head replaces the earlier. A running client also remembers which epoch has answered with a receipt.
A client that has only looked the receipt up, and then restarts, has no proof from the new epoch. It is told of a possible loss, like any other with such a proof.

**Test.** `scenario.TestAVersionThatTheNewEpochHasShownIsNotDoubted`.

**Cost.** One more record in the state directory for each object, after a loss.
