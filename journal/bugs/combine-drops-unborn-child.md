# A combined backup left out a child whose split had not ended

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The control group stopped during a split, and the child served. One salvage had the child's part, and a later one did not. `backup combine` exited 0 without that part, and the restore lacked three confirmed versions.

**Cause.** It walked the newer backup's shards, and skipped one that the map calls unborn unless that backup had its part. If the newer backup had only the child, the parent kept the child's range too.

**Fix.** Such a child is also kept if the older backup has its own log. Its parent then gives up that range (`rescue/combine.go`).

**Test.** `scenario.TestACombinedBackupKeepsAChildThatTheMapCallsUnborn`.

**Cost.** None. The parent's part keeps the line that says that its salvage could not read the child.
