# Taking the node apart

## The problem

`internal/server/node` was one object with over a hundred methods, in 48 files and 5,300 lines. Any method could touch any field, so nothing said who owned what:
a group held the router's hints, the replica's state machine and the watchers' registry. The package had two direct tests. Everything else needed a whole cluster.

## The cut

| Package | What it sees of the others |
|---|---|
| `nodeenv` | Nothing. It has the ID, clocks, lifetime and time-outs that nearly every method used. |
| `watch` | Three interfaces: a router, a client and a shard |
| `cluster` | Two interfaces: a router, and the node itself |
| `peer` | A handler with three methods |
| `access` | `watch`, since a name's watches count against its quota |
| `adminapi` | `access`, and an interface for the cluster |
| `route` | `access` and `peer`. The node's own replicas are behind `Local` and `Batch`. |
| `shard` | `route`, `access`, `watch`, and the time and date of `cluster` |
| `hosting` | `shard` and `route` |

`node` is left with about 530 lines. The old group became three things: `route.Group`, `shard.Shard` and `watch.Registry`.
The old peer became two: its links, and what `cluster` keeps about a member.

These were weighed, and not built:

- **Exporting the old fields, and moving the files.** That keeps every cycle, and so needs one shared package with all the state.
- **`shard` below `route`.** A shard parks calls, asks other groups and sends Raft's messages, while the router only asks who leads and submits.
  So the router got the interface, which is the smaller one. It costs a commit a few indirect calls.
- **The map in `nodeenv`, with the router's layout as a follower.** A call could then see a map whose shards the router lacks. The router keeps the map, and `Env.Map` reads it.
- **A copy of the router for each loop.** Routing takes no lock as it is, and each copy would have to learn the leaders by itself.

`deploy` was split the same way, into `topology`, `folder`, `enrolment` and `daemon`.

## How we know that nothing changed

A simulated run has a trace: a hash of which task ran when, and of every byte sent or written. We compared it for seeds 1 to 64, before and after the move of `node`.

| Version | Seeds with the same trace |
|---|--:|
| The first that compiled | 13 |
| With the saved map passed to the right parts at a start | 56 |
| With, as an experiment, a removed node's connections closed in their old order | 64 |

The second is what was kept. Only the order in which those connections close differs.

Our first guess at the 51 differences was a spare wake-up of the task that hosts the replicas, and mending that changed nothing. Looking further found a real mistake: a removed node that
restarted would have listened again. Closing the listener had moved into a hook, which was registered only after the saved map had been loaded.
`TestARemovedNodeDoesNotListenAfterARestart` now covers that. We also compared the sets of string literals, after a rename had reached into a log key.

At 100,000 commits a second, in three alternating runs of 5 s, a commit cost the servers 51.9, 52.9 and 60.4 µs before, and 52.9, 48.6 and 51.4 µs after.
The machine was shared, and p99 ranged from 40 to 2,755 ms before and from 77 to 497 ms after. So the runs show no cost in processor time, and nothing about latency.

## Five groups

After the split `internal/` held 51 packages in one list, where `link` (the client's) stood between `ledger` (the server's) and `local` (for tests). Only the table in the layers test said which was which.
They now lie under `client`, `server`, `shared`, `operator` and `testing`, and `wire` became `transport`, since it owns connections and not only the format.

We weighed leaving the shared packages at the top, which keeps the most common import paths short. Then a new package at the top would be shared by accident, so they got a group too.
The move changed no logic. Its one trap was a field that is also called `wire`, which a textual rename turned into `transport`; the compiler found it.

## The broken rules

A rule named a file, so each move broke it. It can now name a package, or nothing. The moved rules name packages:
text that is unique in the repository today can be repeated tomorrow by a change that has nothing to do with it.

That a rule still matches does not show that it breaks the same thing. Of the 78 that moved with `node`, one matched the wrong `Close`, and one no longer built.
A third had survived even before the move. Its test saw no reply and took that for a refusal, but the node closes a revoked admin's connection whether or not it has made the change.
The new test reads the map.

## The queues' bounds

The bounds of a shard's queue, the router and the readers were constants, so the simulator never reached them. They are now shares of the byte budget, with the same defaults.
With a plain quarter for the router, 43 of 300 seeds failed, and their errors said that the router was full. Each watched shard keeps one call waiting at its leader,
which can fill a small router for good. So it always has room for a few calls to each shard, and with that all 300 pass.
