# On a thin line with a deep buffer, clients' probes keep the line full

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** Twelve appliances used under half of a line of 128 kbit/s. A minute after a cut of 6 s, a write still took 16 to 20 s instead of 0.4 s. With no cut, one program with three writes of 3 KB under way on 16 kbit/s left 5 to 8 of 15 in doubt. Over TLS both were well.

**Cause.** The waits in `link/path.go` allow for the round trip, but not for the time to send a call. A probe has as many full datagrams as its call, and each pong sends the call again. A client backs off only if the node says that many clients have met silence, so never from a queue of its own.

**To try.** Pay for every probe and copy from one bucket. A prototype of that passed the test of one program, but not that of the shared line. Copies may have to be small, or late calls go over TLS, which paces itself.

**Test.** `scenario.TestASharedLineRecoversFromAShortCut` and `scenario.TestAThinLineLeavesNoWriteInDoubt` are expected to fail. Each first passes over TLS.
