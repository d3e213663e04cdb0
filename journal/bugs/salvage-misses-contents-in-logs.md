# A salvage gave up contents that two replicas had in their logs

Status: fixed

**Found by:** Independent testing of the recovery tools.

**How it showed.** One replica had a version in its store, where a bit flipped. The other two had it only in their logs, and the anchors were lost. The salvage said that no replica could read it.

**Cause.** A replica answers for contents from its store. A running one makes a checkpoint first, but one that is opened for a salvage can't.

**Fix.** If a saved part lacks contents, the salvage reads every replica's log, takes the request that has the receipt's binding, and writes the part again. It names a log that it could not read.
Asking for the contents by their position was no use, since only applying an entry tells which request made which record.

**Test.** `scenario.TestASalvageFindsDamagedContentsInTheLogsOfOtherReplicas`.

**Cost.** A part with damaged contents is read once more, and written once more if some are found.
