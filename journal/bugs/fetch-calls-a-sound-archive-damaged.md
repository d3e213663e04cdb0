# `restore --fetch` called a sound archive damaged, on one node's word

Status: fixed

**Found by:** Independent testing.

**How it showed.** One node saw the archive through a mirror that lagged, or got one 404 with `NoSuchBucket`. The command said that a segment was missing, and advised `--up-to`. With that the restore exited 0, without the last commits.

**Cause.** A node reported the last sound segment as it saw the archive, and the command passed that on as a fact about the archive. Any 404 counted as a missing object.

**Fix.** A node only names the segment that it could not read. The command reads that segment and its annexes itself, and checks them against the segment before. It advises `--up-to` only for damage that it finds, and otherwise names the node. Only `NoSuchKey` means a missing object, and any other 404 is repeated.

**Test.** `scenario.TestOneNodesViewOfAnArchiveIsNeverTakenForItsDamage`, and `place.TestALinkReaderOutlastsAnOutageOnceItHasReachedTheBucket`.

**Cost.** After such a failure the command reads one segment with its annexes, which is about 512 MiB at most.
