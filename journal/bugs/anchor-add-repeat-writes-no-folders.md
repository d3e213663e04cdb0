# A killed `anchor add` could not be finished by repeating it

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The command was killed once the map had the set. Run again, it refused because the set existed, and wrote none of the missing folders.

**Cause.** Nothing told a set whose folders had never been written from one whose folders had gone to their hosts.

**Fix.** As `node add` does, it leaves a file `NAME.adding` for each anchor until its folder is written. A repeat with the same addresses writes just those folders (`internal/operator/deploy/anchors.go`).

**Test.** `e2e.TestAddingAnchorsAgainWritesTheFoldersThatWereCutShort`

**Cost.** None. After a killed command of an earlier release, `anchor replace` still has to write each folder.
