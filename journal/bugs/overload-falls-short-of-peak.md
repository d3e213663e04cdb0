# A fleet's overload serves about two thirds of the peak

Status: open

**Found by:** Measuring [credits](../credits.md#real-processes) on a quiet machine.

**How it showed.** The aim is 90% of the peak. Over 8 s, twice the peak of reads served 62 to 71% of it, in five runs. Two and a half times the peak of commits served 96, 68 and 65%.

**Cause.** It is only partly known. The reads begin at 35 to 65% of the peak, and reach about 80 to 90% after 5 or 6 s. The servers' core is busy throughout, yet takes only 11,000 calls a second, where it takes 18,500 at the peak. Under a tenth of those expire, so each call costs more.
In the simulator, all that the fleet sends before its first credits forms a line of over a second. The node reads and acknowledges those calls, and a seventh of all expire there. That is [the onset](overload-onset-leaves-writes-in-doubt.md) again. The commits have not been traced.

**To try.** Serve a line that is longer than its callers' patience from its newest end, and acknowledge no read that will expire.

**Test.** `scenario.TestAnOverloadOfReadsKeepsTheirPeak` is expected to fail. It serves 72%. No test shows the commits' shortfall.
