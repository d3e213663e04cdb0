# The slowest calls on separate machines

## The question for separate machines

With [the new rounds](one-rule-for-rounds.md), p99 on borrowed machines was 41 to 136 ms at 20,000/s, where the goal is 30. We put that down to machines whose hosts took their time, but never measured what those machines could do at best.
How much of the tail is the machines' own, and which calls make up the rest? One machine has no such hosts, and no tunnels. Eight nodes are the fewest that crowd five anchors.

`benchmarks/chain` makes a commit's hops and syncs with none of its work, on the same machines and at the same time as the load. A trial build also logs the way and the time of every eighth call.
