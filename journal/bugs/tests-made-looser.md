# Several tests had been made looser

Status: fixed

**Found by** a review of every change that removed a line from a test.

**How it showed.** It didn't, which is the trouble: the tests would have passed a worse product.

**Cause.** Some were shortened to save time under the race detector. Others were loosened after a failure, and stayed so after the product was mended.

**Fix.** The limits and loads are back. Each scenario was then run with seeds 1 to 12.

| Test | What is back | Result |
|---|---|---|
| `TestCallersWaitLittleAfterAPowerCutAmidARepairASplitAndABackup` | Four times the load, to the end of the repair, and 100 commits | 12 pass |
| `TestACopyThatDoesNotFitStartsAgainOnceItsSourcesHaveShrunk` | The case "after a restart" | 12 pass |
| `TestCallsForALeaderlessShardHoldUpNoOthersOnTheirConnection` | Eight rounds | 12 pass |
| `TestSlowNodesElectALeader` | 5 s and 25 writes, in place of 60 writes | Seed 12 fails: [an open bug](slow-nodes-elect-twice.md) |
| `TestCallersDoNotSeeASlowAnchor` | The anchor is named within 4 s | Seed 9 fails: [an open bug](capped-anchor-named-on-and-off.md) |
| `TestCommitsKeepTheirShareOfTheDiskBesideARepairASplitAndABackup` | A fifth, in place of an eighth. It was once a third. | 12 pass. The third is [an open bug](background-work-takes-most-commits.md). |
| The load of the tests in `e2e` | A closure is excused only after half a period, and no longer after 600 ms | One run each of four such tests passed |

`TestAClusterThatHasFilledItsDisksServesUntilARetentionMakesRoom` now checks that its look-ups write more than was free.
In one run they did so by only 1% (12,032 KiB against 11,884), so it also makes more of them if more is free.

**Not changed.** The drill on separate machines keeps its longer wait for a replacement, and its [lighter audit](given-up-reads-are-still-served.md).

**Cost.** The tests take a little longer. That was not measured.
