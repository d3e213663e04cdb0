# A backup to a bucket behind a slow link started again for ever

Status: fixed

**Found by:** Independent testing.

**How it showed.** A healthy shard of 130 MiB went to a bucket over 30 Mbit/s. The command copied 72 MiB, began again, and failed after 175 s and 622 MiB.

**Cause.** The upload's eight parts share the link, and all end together. Nobody read from the node meanwhile, and both ends closed the transfer after 12 s. On a slower link the command's `--timeout` would have ended it too, since only frames counted as progress.

**Fix.** The command sends the source a heartbeat in each election time-out, and the source waits for as long as those come. The command's own limit on the connection runs only while it waits for a frame. Bytes that the bucket takes put off `--timeout`. The same backup then took one copy, and about 37 s.

Going on from the copy's `Progress` was the other choice. But a part is one cut of one store, whose index is in its first frame, and a busy source has moved on by the time that it is asked again. Limiting the bytes in flight by the measured rate would have helped only the bucket's case, and not [the mending's](salvage-times-out-while-mending.md).

**Test.** `scenario.TestABackupToASlowPlaceCopiesEachShardOnce`, `TestABackupLeavesASourceThatHasStopped`, and `place.TestAnUploadReportsProgressWithinEachPart`.

**Cost.** A node keeps a snapshot for as long as a slow backup takes. A node of release 0.6 takes no heartbeats, so a backup from one still needs `--max-rate` on such a link.
