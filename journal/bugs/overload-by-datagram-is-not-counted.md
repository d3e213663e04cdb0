# `LedgerlockOverloaded` missed an overload whose clients use datagrams

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** Some 200,000 calls failed in 25 s, most of them in the clients, and `failures_total{status="busy"}` stayed at 0.

**Cause.** A node holds datagrams back by naming its queue in successful replies. It seldom has to answer `busy`, and that was all that the rule counted.

**Fix.** `hold_backs_total` counts the replies that name a queue. The rule adds those, and the datagrams that were dropped as `no_room`, `expired` or `socket_full`.

**Test.** `scenario.TestANodeCountsTheRepliesThatHoldWritesBack`, and "an overload by datagram" in `packaging/alerts_test.yml`.
