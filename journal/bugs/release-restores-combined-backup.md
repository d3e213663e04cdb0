# The second release restored a combined backup into a shard that never served

Status: fixed

**Found by:** Independent testing of the salvage's fixes, before the command was released.

**How it showed.** Its `backup verify` called the backup intact, and its `restore` exited 0.

**Cause.** A part's new field `source` is one that it skips, and nothing else marked the backup as newer.

**Fix.** Such a manifest has format 2, which it refuses. Every other backup keeps format 1.

**Test.** `backup.TestOnlyAManifestThatEarlierReleasesWouldMisreadHasANewFormat`

**Cost.** A second format of the manifest.
