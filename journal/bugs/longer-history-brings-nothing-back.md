# A restore with a longer history retention brought nothing back

Status: fixed

**Found by:** Independent testing.

**How it showed.** An admin set too short a history retention, and restored from the archive with none. The new cluster still called the versions dropped, and their IDs too old to tell. `backup extract` lacked them too.

**Cause.** A restored store took the newest horizon and floor, beside the records from before those.

**Fix.** For `backup extract`, and for a restore that asks for more history, each part takes the store's horizon and floor from its first cut after the base's last gap. From there on the archive has every record. The shard's own floor stays, so an ID without a record is still too old, and can't commit.

**Test.** `scenario.TestARestoreWithALongerHistoryRetentionBringsRecordsBack`, and `store.TestAnAssemblerKeepsHistoryOnlyFromItsLastGapOn`.

**Cost.** With a longer but finite retention, the records that come back stay for one such retention from the restore. A longer retention that only the admins' record knows of has to be given as `--history-retention`.
