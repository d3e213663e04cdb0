# Why a few callers waited over 30 s in an overload

**A loop takes on every new connection at once, reads the retry after a useless answer ahead of its rotation, and spreads its notices over turns. That shortens the longest waits, but [the scenario can still fail](bugs/starved-nodes-leave-callers-in-doubt.md).**

## The problem

`rotation-storm` with everything on five cores [failed two runs of three](shedding-late-calls.md#the-rotation-storm-on-a-quiet-machine). Of 60,000 clients, 14 and 18 waited too long. The runs that failed had many more handshakes.

Those runs' records are gone. But the checker ends with a count for each rule that was broken, and both named only the rule of progress. So no verdict was wrong. In a later failure of that build we printed all 41 violations, and each was a wait.

We built the programs with counters, and with a log of each client's last events (`trial/trace.py` in `926c437d`). Four cores, or half the fleet on two, made the failure common.
A node then gets a sixth of a core, since the kernel shares the cores among threads and the load has most of those. A turn of its loop takes 0.2 to 0.5 s, and a rotation through its clients nearly their time-out of 10 s.

## What the logs showed

| Finding | Evidence | Change |
|---|---|---|
| **A client's new connection waited in the queue of pushes,** of which a turn takes 64. Each rotation of the keys adds one for every client. | That queue reached 41,022. Clients that had moved to another node got no pong and no notice for 11 s, and their requests' age was unknown. | A client's connection is taken on in the next turn, as an admin's was. |
| **A retry did not go ahead,** although its first try had been answered too late. | Answers came 0.1 to 0.5 s after the deadline, and the retry then waited for 10 s more. Lateness was judged at the read, from the least possible age, and a ping behind the request cleared the mark. | It is judged at the answer, from the greatest possible age. A refusal counts too, twice in a row at most. |
| **A survey sent all its notices in one turn,** and the next took that turn for the loop's speed. | Turns took up to 4.2 s, in which no other node was read, and shards lost their leaders. Rotations were put at up to 189 s. | A turn sends 2,048 at most, and the estimate is a mean of 16 turns. |
| **A notice for 10 s was renewed after 5.** | On a very slow machine, the loops sent eight notices for each client that they read, for 25 s. | It is renewed in its last second. |
| A call to a silent node woke every 150 ms. | We read this in the code. | It wakes after half of the silence so far. |

## Trials

These are half-size runs on two cores of a busy machine, one row each, so only large differences count. "Waits" run from an ID's first offer to its verdict. They include up to 10 s at a gate, which the checker does not count.

| Build | Dials in the overload, of 30,000 clients | Waits over 25 s |
|---|--:|--:|
| Retries as above, and 512 notices a turn | 22,700 | 2,707 |
| 2,048 notices | 10,800 and 15,000 | 0 and 15 |
| No limit on notices | 12,000 | 1, with a turn of 3.7 s |
| 2,048, and 10 handshakes a second for each slot, in place of 75 | 11,300 and 12,100 | 260 and 10 |
| 2,048, and new connections at once, while the machine was a third slower | 27,900 to 33,300 | About 28,000, three times |

The last row is where we found the renewals. We then ran five builds side by side, nine times each, on a 32-core VM whose host held back 4 to 9% of the time. Each had 24,000 clients at 8,000 calls/s on two cores.
With 30 cores busy, that is much harder than the scenario. A time limit cut the runs short, so the last waits are missing.

| Build | Waits over 30 s: median | Range |
|---|--:|--:|
| `22d14638` | 361 | 127 to 4,841 |
| **All five changes** | 57 | 0 to 361 |
| Without the last | 67 | 8 to 813 |
| All, and the listener yields after each accept | 117 | 0 to 16,104 |
| All, and 10 handshakes a second for each slot | 46 | 0 to 1,470 |

So the last change's own gain is within the noise, and we kept neither of the other two.

## The whole scenario

These are `rotation-storm` at full size on five cores, with the data on a disk. Four ran side by side on a 32-core VM, twice. We made no run alone, so they don't compare with the first failures.

| Core-seconds that the host held back | `22d14638`: violations | `e53b755a` |
|--:|--:|--:|
| 54 | **41** | **3**, **1**, **50** |
| 164 | 0 | 0, 0, 0 |

So this table shows no gain. All violations were against the rule of progress. On four cores of a busy machine, the old build failed its one run, and the new one passed its one.
Three more half-size runs of the new build on two cores, when that machine was at its busiest, had 20,000 to 23,000 dials, and 264, 1,688 and 15,072 waits over 30 s.

## Wrong guesses

- **That handshakes mark every failure.** The failures of the last table had 0.02 for each client.
- **That notices should get at most half of the loop's time.** A limit of 512 nearly doubled the dials. A notice costs a starved node about 25 µs, and a dial that is given up 110 to 180.
- **That the completed handshakes are what a dial storm costs.** In its first 10 s dials took about half of the nodes' time, and the loops 18%. But the key exchanges and signatures were only 20%. The rest is accepting, reading the `ClientHello` and signs of life, which no pace saves.

## What is left

A client dials after half a second of silence, so that it soon leaves a node that hangs. If clients begin to wait faster than a node can write notices, the rest dial once each, and that costs a starved node 6 s or much more.
Only a longer wait would prevent that, and it would slow every failover. The queue of pushes also grows while a loop is behind, up to [a bound](bugs/pushes-pile-up.md), so notices of rotations and news for watchers come late then.
