# A download on a thin link was taken for silence

Status: fixed

**Found by:** A trial on real processes, after the simulator had shown [the same for uploads](bursty-upload-loses-its-connection.md).

**How it showed.** Through a nearby proxy that passed 4 kB/s, a `get` of 50 kB dialed 26 times, and timed out after a minute. At 8 kB/s it took 15.7 s and 7 dials.

**Cause.** The client noted arrivals above TLS, which hands over nothing until a record of 16 KiB is whole. Another node answered a ping meanwhile, so the client moved there, and began again.

**Fix.** It notes the bytes that reach its socket, as a node does. Those two calls then took 16.6 s and 6.8 s, with one dial each.

**Test.** `ledgerlock.TestARecordThatIsStillArrivingIsNotSilence` and `transport.TestBytesAreNoticedBeforeTheirRecordIsWhole`.

**Cost.** One more reading of the clock for each read of a client's socket.
