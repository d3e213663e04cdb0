# With a read-only state directory, a later change was reported and never made

Status: fixed

**Found by:** Independent testing of the fixes to the state directory. The second release has it too.

**How it showed.** A's verdict was printed with exit code 0 while the directory could not be written. After B, a new commit of A got the first receipt, and the head stayed B.

**Cause.** A read-only disk was exempt from the exit code 4 that a full one gives, and `reconcile` never gave it.

**Fix.** Both now exit 4 if the intent is still there.

**Test.** `e2e.TestAnExitCodeAgreesWithWhatTheNextLineWillRead`.

**Cost.** On a read-only state disk, a command that tells the receipt of one of its intents exits 4 until the disk is mended.
