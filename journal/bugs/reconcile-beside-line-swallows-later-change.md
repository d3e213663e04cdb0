# After `reconcile` had shown a running line's verdict, a later change was never made

Status: fixed

**Found by:** Independent testing of the fixes to the state directory. No release has it: it came with the fix of [reconcile-drops-running-lines-intent](reconcile-drops-running-lines-intent.md).

**How it showed.** `reconcile` printed the receipt of a line that hung, and the operator ended that line. After B, a new commit of A got the first receipt.

**Cause.** The intent was left for the running line, with no mark that somebody had been told.

**Fix.** It is marked as shown, as after `lookup`, if the listing is by the sender's kind of caller. Once the head has moved, the same contents get `unknown` until the ID is resolved.

**Test.** `ledgerlock.TestOpenLeavesTheIntentOfACallThatIsUnderWay`.

**Cost.** None.
