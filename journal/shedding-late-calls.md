# Callers that give up before they are answered

**An overloaded loop drops only the requests that have certainly expired. It answers "busy" only for the queues behind it. Impatient clients hold new commits back until it calls for them.**

[Credits](credits.md) have since replaced the gate.

## The problem

Once `bench` could offer a real overload, with a patience of 1 s and five objects for each client, the cluster fell to no commits at all. It stayed there after the load had fallen back.
Every queue was served in order and was longer than the patience, so each answer came too late, and each caller came back with a `Resolve`.

## What we tried

Each row is one run on a busy shared machine, so only large differences count. There were 10,000 clients, and the servers had two cores. They made 17,000 to 23,000 commits/s for callers that wait.
The load went from 3,000/s to 30,000 or 40,000 for 6 or 7 s, and back.

| Rule | Commits in time, thousands a second | Back to 3,000/s | `rotation-storm` on five cores |
|---|---|---|---|
| None | 11, falling to 0 | Not within 4 s | |
| "Busy" once the wait is 3/4 of the patience, or 1/3 for a `Resolve`. The wait includes the time since the connection became readable. | 0.3 to 8 | In 2 s | |
| That, and a client holds back its resolves after one is turned away | 5 to 12 | In 2 s | It ends, but 292 callers wait over 30 s |
| Commits give way first, and a client holds back new commits, before their intents | 0.1 to 6 | In 2 s | It collapses: 5,021 commits in all |
| **Drop what has expired. "Busy" only for the time behind the calls under way.** | 1 to 6 | In 2 s | See below |

## `rotation-storm` on five cores

The servers and 60,000 clients share those cores, and the servers get about a fifth of them. Each row adds to the last.
These are single runs on a shared machine whose load changed a lot, so the last row may owe part of its gain to that.

| Change | A rotation takes | Longest wait | Handshakes a client | Result |
|---|--:|--:|--:|---|
| Signs of life, and dropping what has expired | 29 s, and then over 30 | 56 s | | It fails |
| Nodes' and admins' new connections go ahead of notices. Admins are read in every turn. A steady overload is surveyed less often: surveys had taken 10.5% of the nodes' time. | 2.7 to 6.7 s | 51 s | 0.72 | 32 callers wait over 30 s |
| The retry of a request that was read late goes ahead | 1.5 to 3.9 s | 16 s | 0.01 | It passes |

## Wrong guesses

- **Resolves should give way first.** That had the best rate, since a `Resolve` and the next commit must share one patience. But a node promises to turn away commits before the calls that end doubt, and we had overlooked that.
- **Turning a call away is cheap.** In a profile, the loops took 65% of the nodes' time, and nearly all of that was reading and writing. When the loop is the bottleneck, refusals hardly shorten its rotation.
  We think that a rotation which had passed the limit therefore stayed there, so that every commit was refused.
- **All requests on a connection are as old as the first.** A client whose call has timed out sends another, which lies behind the dead one. That is the only one worth serving. Requests now carry `sent_ms`, and only differences of it are used.
- **A client can be held back by making it ask for keys.** That needed no change in the library, but it added a request for each commit, and left the commit too little of its time.

## The gate

With those rules alone, impatient callers got 2% of the capacity, since resolves took the rest. Serving the newest requests first would not do: in a twofold overload, the balance of commits and resolves leaves 38% at best.
Only the library can shed for nothing, before a commit has its intent. Its caller then gets an error, and is not in doubt.

Each row is one run on a busy machine, with 14,000 clients of three objects each, and one core for the servers. Callers that wait got 10,000 to 15,000 commits/s there. The load was 24,000/s for 7 s, with a patience of 1 s.

| Rule | Commits in time after the first 2 s, thousands a second | Left in doubt, of 168,000 | p99 in the third second after it |
|---|---|--:|--:|
| The node names its queue, and the client stays away for three to six times that | 9.5 to 11.7 | 8,155 | 1,003 ms |
| It stays away for one and a half times its patience (`948938d3`) | 6.2 to 11.0 | 13,635 | 68 ms |
| The node calls clients back as it catches up (`2545deb0`) | 9.2 to 12.5 | 2,179 | 16 ms |
| **That, and a `Resolve` is never held** | 11.0 to 15.7 | 1,704 | 10 ms |

- **A timer alone is a guess.** The estimate of the queue has spikes of over a second, which kept clients away for 8 s. And after a burst of 200 ms, a timer would fail a write although its node was idle again. The call back costs a write, and only when the node has time.
- **We wrongly concluded that resolves must be held too.** Our first gate collapsed as before, and we blamed them. In fact it never waited, since we had passed "for ever" to a sleep that took it for zero.
  Holding resolves then failed `rotation-storm` on five cores: 104 callers lost whole time-outs at the gate, and waited over 30 s. Without that it passed three times in three, with a longest wait of 17 to 19 s.
- **The first second or two are still poor.** A client learns of the queue only from a reply, so the whole fleet gets one request in. In this load most of those only fetch keys.
- A gate opens by itself after three patiences, or 10 s, since its node may have died. So it can't halve the load of clients that each commit less often than that. Clients of the previous release, and the TypeScript one, have no gate.

## `rotation-storm` on five cores passes narrowly

`a79d2509` failed it three times in a row on a very busy machine, and `c325f93d` then passed there. We suspected a regression, and ran several builds side by side on a quieter one.
Each figure is one run's longest call, in seconds. A bold run failed, since callers waited over 30 s for a verdict. No answer was wrong.

| Build | Five cores of a very busy machine | Five cores, side by side | Four cores, side by side |
|---|---|---|---|
| `c325f93d` | 17 | 18, 20 | 27, 18 |
| `cef5609b` | 19 | 18 | |
| `a79d2509` | **57**, **47**, **55** | 17 | |
| `41d4c068`, or nearly that | 33 | 19, 19, **28** | 17, 26 |
| That without `29194b44`, `387ddbac`, or the room for garbage | | 19, 20, 18 | |

These runs show no regression, but are too few to exclude a small one. One build's handshakes for each client ranged from 0.01 to 0.52, and the worst runs had the most. We did not find why those clients dial again.
In one run the overloaded nodes also logged, wrongly, that links were broken and that large packets were lost.

## Gates in the simulator

Work takes no time in the simulator, so no gate ever closed there. The scenarios now have a poller that makes a node's real loop fall behind (`scenario/behind_test.go`).
Six impatient clients write through closed gates in ten scenes, and each answer is compared with the history. None was wrong, and no write outlasted its deadline. Two scripts found needless waits:

| Finding | Change |
|---|---|
| A held write sent no ping. After its node lost power, was paused or was cut off, a client with a patience of 4 s made no commit for 10 s. | After 3 s of silence it watches the node as any call does. The client now commits after 4 s. |
| `Close` did not end a write that had been called back too late to be sent. It waited for its deadline. | The pool lists those writes, and wakes them. |

Watching from the start would notice sooner. But we estimate that 30,000 held clients would then ping away much of what the gate saves. A gate opens after 3 s anyway for a patience of 1 s, so such clients send no more than before.
The pings' cost for more patient clients is not measured. The random simulator still closes no gate, and no scenario closes one through the count of calls under way.

## At full size

This is 60,000 clients on a 32-core VM, with four cores for the servers. For callers that wait, 28,000/s had a p99 of 25 to 31 ms there, and 32,000/s of 51 to 94, so the peak is about 30,000.
The command is `SERVER_CPUS=0-3 LOAD_CPUS=4-31 benchmarks/ledgerlock.sh 24000 --fleet --isolated --overload --series --then 2s=60000,9s=8000 --duration 12s --patience 1s`. "Stolen" is the core-seconds that the host held back.

| Servers | Stolen | Commits in each second of the overload, thousands | Mean, of the peak | p99 in the second and third seconds after it, ms |
|---|--:|---|--:|--:|
| `e5a86e7a` | 15 | 14, 9, 25, 29, 24, 12, 22 | 65% | 548, 19 |
| `a6a137e1`, with the same clients | 4 | 19, 6, 2, 0, 0, 0, 0 | 13% | No commits |
| `e5a86e7a` | 1 | 30, 31, 41, 40, 28, 30, 42 | 116% | 28, 17 |
| `6592b57c` on another VM, at 90,000/s with `--objects-each 3` | 8 | 12, 5, 24, 31, 26, 32, 28, 17 | About 75% | 1,044, 20 |

In the first run p99 was already 82 to 93 ms at 24,000/s, so its own peak was lower. The goal was met in one run of two, which does not count. The dips are 5 s apart, as the rotations are.

## The rotation storm on a quiet machine

At `737d7379`, with everything on five cores and the data on a disk, it failed two runs of three, with 14 and 18 violations. Those that we saw were waits of up to 35 s, against the bound of 30.
So other work on the machine is not the whole cause. We ran no earlier build there, and have not traced it.
[A later trace](notices-in-an-overload.md) found four causes.

After those changes, one run at half size on a busy machine offered 26,000/s to two server cores, with a patience of 1 s. They made 15, 17, 19, 19, 20, 21 and 19 thousand commits a second, and were busy throughout. There was no dial, and 47 commits were left in doubt.
The p99 was 58 ms in the second second after it, and 12 in the third. We did not measure that machine's peak, so this says only that nothing collapsed.
