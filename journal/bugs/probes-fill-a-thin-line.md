# On a thin line with a deep buffer, clients' probes keep the line full

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** Twelve appliances used under half of a line of 128 kbit/s. A minute after a cut of 6 s, a write still took 16 to 20 s instead of 0.4 s. With no cut, one program with three writes of 3 KB under way on 16 kbit/s left 5 to 8 of 15 in doubt. Over TLS both were well.

**Cause.** The waits in `link/path.go` allow for the round trip, but not for the time to send a call. A probe has as many full datagrams as its call, and each pong sends the call again. A client backs off only if the node says that many clients have met silence, so never from a queue of its own.

**Fix.** A probe is a small ping that names the calls. A line delivers it behind them, so a call is sent again only once a pong has shown it to be lost. A late answer empties the bucket, whoever has made the queue. See [one-bucket](../one-bucket.md).

**Test.** `scenario.TestASharedLineRecoversFromAShortCut` and `scenario.TestAThinLineLeavesNoWriteInDoubt`.
