# `backup combine` left out contents that the other backup had

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** A salvage lacked one version's contents, and reached one entry further than the last backup, which had them. The combined backup lacked them too, and so did the restored cluster.

**Cause.** It took one whole part for each shard, with its placeholders.

**Fix.** It searches the rows and the entries of every part that has had the shard's range, in both backups. A request fills a placeholder only if it is from the same entry and has the receipt's binding. The placeholder's own checksum would not do, since one for a damaged table has none.

**Test.** `scenario.TestACombinedBackupHasTheContentsThatEitherHas`.

**Cost.** `backup combine` verifies each part once more, and holds the contents that it finds in memory.
