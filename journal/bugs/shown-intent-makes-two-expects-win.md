# Two lines with one --expect both succeeded, if the first was told by lookup

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** A worker's `commit --expect 1` lost its reply, and `lookup` said `committed`. A second worker then ran the same line on that state directory, and exited 0 with the same receipt. Two increments were confirmed, and the counter was 1. A line with `--expect 2`, and a second `delete`, got that receipt too.

**Cause.** An intent that is marked as shown was resumed for as long as its version was the head. That is a true answer to a new change only if neither has a condition.

**Fix.** Such an intent gets the answer `unknown` at once if it or the line has an expected version, or if it is a deletion.
The first version also took an intent that another line had just dropped for a shown one, so repeats that raced printed `unknown` in place of `closed`. `e2e.TestOnlyOneOfSeveralRepeatsPrintsAnEarlierVerdict` caught that.

**Test.** `e2e.TestALineWithAConditionNeverTakesAVerdictThatMayHaveBeenTold`

**Cost.** A script that repeats such a line after `lookup` has told it the receipt must `resolve` the ID first.
