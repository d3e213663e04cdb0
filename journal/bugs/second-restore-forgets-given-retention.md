# A second restore forgot the retention that the first was given

Status: fixed

**Found by:** Independent testing of the fixes to restores, as a suspicion.

**How it showed.** A backup with a history retention of 30 days was restored with `--history-retention 90d`. Restored again with the new `admin.toml`, it was back at 30 days, and would have dropped the rest.

**Cause.** A restore handed on only the settings that the old admin had seen. The new ones were noted once that admin had seen the running cluster's map.

**Fix.** A restore that is given a retention notes the new cluster's settings beside the new profile.

**Test.** `e2e.TestASecondRestoreKeepsTheRetentionThatTheFirstWasGiven`.

**Cost.** None.
