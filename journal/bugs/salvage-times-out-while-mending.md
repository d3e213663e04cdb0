# A salvage with thousands of versions to mend started again for ever

Status: fixed

**Found by:** Independent testing.

**How it showed.** Each of two disks had one bad sector, in different tables of about 10,000 small versions. `backup create --salvage` had saved nothing after 7 minutes.

**Cause.** The command made a TLS connection for each damaged version and each other copy. Nobody read from the source meanwhile, which gave up after 12 s.

**Fix.** The source waits for as long as the command's [heartbeats](slow-bucket-gets-no-backup.md) come. The command keeps one connection to each other copy, on which a node answers any number of requests for chunks, and opens a quarantined store only once. The same salvage then took 11 s.

**Test.** `scenario.TestABackupAsksForManyLostContentsOverFewConnections`, which counted 88 connections for 30 lost versions, and now 30.

**Cost.** None. Each chunk still takes a round trip.
