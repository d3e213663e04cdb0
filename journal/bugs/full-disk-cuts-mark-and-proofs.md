# On a full disk, a client cut its marks and newest proofs off its log

Status: fixed

**Found by:** independent testing of the clients. No release has it: it came with the fix for [a disk full of garbage](failed-save-fills-disk-for-good.md).

**How it showed.** The state disk was full, and had no free inode, or another process took whatever was freed. After one commit, a later change got the receipt of an intent that `lookup` had shown, and a loss went untold.

**Cause.** The log was cut to make room for a new one, which was to bring back all but the garbage. That rewrite then failed.

**Fix.** The marks, the heads and their certificates are written at the cut, over the garbage, and synced before the file is shortened. That needs no new room or file.

**Test.** `intent.TestACutKeepsMarksAndProofsIfNoNewLogFollows`

**Cost.** A cut needs that much more garbage. A file system that copies on write may refuse it, and writes then fail until room is made.
