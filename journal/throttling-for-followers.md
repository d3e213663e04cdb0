# An overloaded leader waits for its healthy followers

## The problem

Raft commits with its quickest majority. At twice the capacity, a follower that was only a little slower fell behind the log in memory, and left to copy a store, which made it slower still.
The shard then had no replica to spare, and cutting off another node stopped it for 27 s.

No check saw it. The simulator's few clients never fill a leader's pipeline, and its checks ask only that a follower comes back.
The overload scenarios starve all nodes alike, with one caller. `scenario/followers_test.go` now saturates a leader with full entries, beside a follower whose disk is slower.

## The options

The hard part is to tell a healthy follower under an overload from a sick one, which must not hold the shard up.

| Option | Why not |
|---|---|
| Keep more log | Under a lasting overload any amount runs out |
| Wait for every follower that answers | One with a hung disk still answers heartbeats |
| Wait if it acknowledges at least half of the rate | A sick follower that takes 80% of a light load would then set the pace for ever, on an idle leader |
| Wait unless it is some seconds behind | That is a fixed number of bytes a second, wrong for slow machines and for fast ones |
| Count the time for which it blocks proposals | A follower that is 10% slower blocks them nearly always, while the pipeline stays busy |

We chose a credit of time (`replica/throttle.go`). The leader earns it while it has full entries under way, and spends it otherwise. So a leader with time to spare has none, and never waits.
A follower that leaves an overloaded leader idle more than a quarter of the time uses it up, and is given up until it has caught up by itself. The credit is at most 0.9 s, or twice that on a starved node.

The leader waits once a follower lacks three quarters of what every replica keeps in memory. So that follower can also catch up from the next leader, and memory hardly grows.

## Measurements

One shard, 250,000 commits/s offered for 8 s, two nodes on 6 cores, and the third on one core beside busy loops. The machine was shared, and each cell is one run.

| The follower has | | Commits/s | Looks at `status`, of 7, that found it stale |
|---|---|--:|--:|
| Half of a core | Before | 118,000 | 3 |
| | After | 124,000 | 0 |
| A third of a core | After | 111,000 | 3 |
| A seventh of a core | Before | 125,000 | 6 |
| | After | 144,000 | 6 |

The price is that a follower near the boundary costs up to about a quarter of the rate, and one beyond it a wait of up to the credit.
At first the leader could be idle for half of the time. The follower with a seventh of a core then held the shard at 88,000, 88,000 and 75,000/s in three runs.
We blamed the credit's growth on a starved node, and capped that, to no effect. A trace showed the credit hovering just above zero for seconds, exactly as the rule allowed.
An earlier set, beside a test suite that used the same disk, reached only 51,000 to 62,000/s, and no follower left.

## What went wrong on the way

- The follower was given up on the next tick after the credit ran out. By then the leader had earned a little again, so it went on waiting. It is now given up at once.
- A leader that stalled for a moment forgot which followers were in step, and outran them.
- The leader kept its log for a follower with a full disk. An existing scenario caught that.
- Our first test failed before the fix for the wrong reason: it took any new connection for a copy. The next one passed without the fix. Only breaking the rule on purpose showed that.
- An overload began with no credit, so one slow write of a healthy follower in its first second could end the wait. A change of timing elsewhere made the scenario show that.
  Credit now grows eight times as fast while every follower is close.
