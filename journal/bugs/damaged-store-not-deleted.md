# Deleting a store that was aside could fail with "directory not empty"

Status: fixed

**Found by:** Independent testing of the core, once.

**How it showed.** A replica that had just been repaired failed, and was tried again, because `shard-0.damaged` could not be deleted.

**Cause.** A peer may ask for a store that is aside at any time. Opening it, even for reading, made Pebble's lock file. We know of nothing else that makes a file there meanwhile, but did not see the race itself again.

**Fix.** A store that is opened for reading takes no lock, and so makes no file.

**Test.** `store.TestAReaderMakesNoFileInAStore`.

**Cost.** None.
