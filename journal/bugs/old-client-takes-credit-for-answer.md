# A client of 0.6 takes a credit for the answer to its call

Status: fixed

**Found by:** A new tester of the credits.

**How it showed.** 100 clients of 0.6 used nodes that rationed, by datagram, with 2% loss. In two runs of 15 s, 19 and 14 calls failed at once with `ErrBadProof`, or ended as unknown. No verdict was wrong, and no release had the bug.

**Cause.** A [credit](../credits.md) that goes by itself has the tag of the client's last call. If that call's reply was lost, the client still expects the tag. Release 0.6 knew such a notice only by `queue_ended`, which renewals and the credits of reads lack. So it took those for empty replies.

**Fix.** They now have `under_way`.

**Test.** `frontend.TestNoCreditByDatagramLooksLikeTheAnswerToACall`.

**Cost.** Two bytes in each.
