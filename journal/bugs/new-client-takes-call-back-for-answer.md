# A new client takes the call back of a node of 0.6 for the answer to its call

Status: fixed

**Found by:** A new tester of the credits.

**How it showed.** New clients used an overloaded node of 0.6, by datagram, with 2% loss. In 15 s, 603 calls failed at once with `ErrBadProof`, or ended as unknown. No verdict was wrong, and no release had the bug.

**Cause.** Such a node calls a client back under the tag of its last call. [Credits](../credits.md) had replaced the code that knew this. So if the call's reply was lost, the call back passed for an empty one.

**Fix.** `takeDatagram` drops a reply that has `queue_ended` and no numbered credit.

**Test.** `link.TestTheCallBackOfAnOlderNodeAnswersNoCall`.

**Cost.** None.
