# Getting the long checks to pass whole

## The problem

`.ci/long` had never passed whole, and nobody knew what its steps cost. We ran each alone, on a machine with a load of 200 to 900. So only the processor times and the memory mean much.

| Step | Processor seconds | Processes | Peak, GB |
|---|--:|--:|--:|
| Each of the five steps of seeds | 2,650 to 2,770 | 16 | 8 to 11 |
| `race_scenarios`, its first half, before the changes below | 8,633 | 8 | 20 |
| `agent_power_cuts` | 4,191 | 1 | 0.6 |
| `agent_search` | 2,062 | 1, with 8 searches | 13.5 |
| `disasters` | 1,474 | 5 | 5.6 |
| `race_simulator` | 1,333 | 8 | 8.9 |
| `aged_fixtures` | 354 | | 2.0 |
| `stories` | 350 | 8 | 3.8 |
| `anchor_search` | 127 | 1 | 0.6 |

One step failed: `agent_power_cuts` found [a torn mirror that passed for a record](bugs/torn-mirror-passes-without-checksum.md).

## Memory that grew with every seed

At first `disasters` had 15 GB after 50 s, and we stopped it. We guessed at a leaked goroutine or a global table, but there was none.
After a seed, one collection left up to 118 MB, and a second left 2. That is how a `sync.Pool` behaves: what it refers to survives one collection. We did not find which pool leads to the world.
So each collection counted ended worlds as live, and with `GOGC=400` the next came five times as late.

A new world now begins with two collections. Twelve seeds of one disaster took 0.9 GB in place of 2.9, for 7% more processor time.

## The race detector

It makes a scenario about 11 times as slow. These are single runs of eight scenarios, which take 6 s without it.

| Change | Processor seconds | Peak, GB |
|---|--:|--:|
| None, with `GOGC=50` | 71, 72 | 2.2 |
| `GOGC=400` | 77 | 4.8 |
| The simulator looks at its contexts' channels, and does not call `Err` | 64 | 2.2 |
| That, with `GOGC=100` and `history_size=0` | 66 | 2.7 |
| That, with `GOGC=100` and a high `clear_shadow_mmap_threshold` | 57 | 2.9 |

We had expected the frequent collections to be the cost, and they were not. We kept `GOGC=50`, the channels and the threshold. The rest of the profile is the detector's own reads and writes. Turning off its checks of pointers would be less strict.

## Lanes

The script started all 13 steps at once, with nearly three processes for each core. By the table that is over 65 GB. And one scenario alone takes 12 minutes under the race detector, which a third of a core would triple.
So four lanes now share the cores, with one process for each. The seeds run in turn under `SCHED_IDLE`, and take what the others leave, which at the end is everything.

## The first whole pass

All 13 steps passed on `f1adf2d8` in one run of 1,359 s, on 32 cores beside other tests. It took 33,900 processor seconds, of which `race_scenarios` had 11,592 and the seeds 12,666.
The processes' resident memory added up to 42 GB at most. The last three lanes ended within a minute of each other.
