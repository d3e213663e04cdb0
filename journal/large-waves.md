# Waves of a million objects

## The problem

With 1,000,000 objects and 900,000 agents that report, a rollout in three waves took 83 and 85 s on 32 quiet cores, in up to 521 MB. The goal is 60 s and 500 MB.

## Where the time went

These are for `go run ./rollouts -objects 100000 -online 90000 -waves 1%,10%,100%`, in benchmarks/, with a timer around each phase. All processes shared two cores of a busy machine, on tmpfs.
The old build ran once. The new one ran three times, before its last changes to memory. Each run had a profiler on.

| Seconds | Before | After |
|---|--:|--:|
| Planning | 1.6 | 1.8, 1.5, not kept |
| Listings for the counts | 3.8, for five | 3.2, 2.6, not kept, for four |
| Asking the nodes and recording, with nothing else under way | 1.1 | Mostly beside the commits |
| Commits, with all that comes between or beside them | 11.6 | 15.0, 18.0, not kept |
| Reading reports after the commits | 7.7 | 2.4, 3.4, not kept |
| The whole command | 25.9 | 23.4, 26.6, 22.7 |
| Its processor time | 17.2 | 15.3, 18.0, 14.4 |
| Its memory, in MB | 260 | 300, 282, 275 |

Two full cores can't gain from doing things side by side, so the totals differ by no more than the noise.

## The roofline

No phase overlapped another. Creating a million objects without waves takes 21 s on 32 cores, and here the cluster also takes 900,000 reports.
The plan, the first index and each wave's last count each need a listing of three million names, since a report may have any name. One goroutine takes in a listing, at 0.8 µs a name, so those five take at least 12 s.
That puts this design's floor between 33 and 52 s, depending on how much the reports' commits slow the rollout's. This is arithmetic. Reading a report costs the command 69 µs, which other cores can spend during the commits.

## What changed

| Change | What it gained by itself |
|---|---|
| Reports are read during the commits, once seven in eight of a sample have changed. A count uses such a reading only for the version that it lists. | It moved 4.2 to 5.2 of the 7.7 s of reading to beside the commits. |
| The next 16,384 objects enter the wave while the last commit. Batches are half as large, so the nodes' word is no older at a commit than before. | It can hide at most the 1.1 s above. It was not timed alone. |
| The pause before a count polls the last 64 agents that owe a report. Before, a count came at once, often too early, and was followed by a pause as long as a listing. | Four listings in place of five, in the two runs whose counts were kept |
| The index of reports has a table of where each range of hashes starts. | A listing's processor time fell from 0.44 s to 0.38 and 0.36 s. |
| The list of commits is allocated once, fewer look-ups run beside the commits, and the heap may grow by 25% between collections, not 40%. | Not measured. The overlap costs 15 to 40 MB, and the heap's profile put a million at 505 to 525 MB without the last two. |

None of these was timed alone at the full size, or on many cores.

## Not chosen

| Option | Why |
|---|---|
| Following the changes in place of listing | The feed would bring the rollout's own million commits too, each with a proof to check. |
| Stopping a wave at a failure that is read ahead | A count stays the only place that judges, so reading ahead can change no result. |
| A limit on the process's memory | A larger fleet would spend its time collecting. |
| A sorted list in place of the map from objects to waves | It would save about 20 MB, for more code. It is the next step, along with making the first index during the plan's listing. |
