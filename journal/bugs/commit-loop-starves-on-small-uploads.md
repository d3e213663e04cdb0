# A loop of `Commit` on a slow line starves if its contents are under 16 KB

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** A loop of `Head` and `Commit` sent 14 KB over 192 kbit/s, beside a near writer with 30 commits a second. Every try in 40 s was closed, in six runs of six. With 100 KB at 1 Mbit/s, which takes as long, the third try won.

**Cause.** A loop's turn never doubles as a `Put`'s does (`askIfLooping` in `client/turn/race.go`). It relies on the node to extend the turn while the contents arrive. But a node can read nothing of a TLS record, of up to 16 KiB, until all of it has come, and datagrams extend no turn.

**Fix.** `turn.Race` counts the prompt retries that were closed, and the turn doubles with each from the third on, as a `Put`'s does.

**Cost.** A loop that has lost many times and then freezes holds the other writers up for as long as a `Put` would, which is at most 5 s.

**Test.** `scenario.TestALoopOfCommitWithSmallUploadsGetsItsTurn`.
