# `restore` ignored the settings in its topology file

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The file said `contents_retention = "400d"`. The new cluster ran with the backup's 15 s, and dropped a version. `rotate_every` and `election_timeout` were ignored too.

**Cause.** `restore` took only the machines, the replicas and the anchors' budget from the file.

**Fix.** It takes each of the four that the file sets (`takeSettings` in `internal/operator/deploy/restore.go`). A retention is only ever lengthened that way, since the file may be the old cluster's, from before `retention` lengthened it. The flags can still shorten one.

**Test.** `e2e.TestARestoreTakesTheTopologysSettingsButNoShorterRetention`

**Cost.** The old cluster's file brings back a retention that had been shortened since. The plan shows what will apply.
