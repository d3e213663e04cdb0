# The simulator

## The problem

The rules against rollback fail only when several faults meet in narrow windows. The models behind the starting design found two broken rules in
just 1 and 2 of 32,000 schedules (their figures; we did not measure them again), and they left out compaction, transfers and torn copies. We needed the real code under
all of that, and a way to run a failure again.

## Running real code the same way twice

| Option | Outcome |
|---|---|
| `testing/synctest` | Not built. It gives virtual time, but Go's scheduler still picks the order, and a goroutine can't be killed. |
| The server as state machines with no I/O | Not built. The client, connections and transfers are natural as blocking code, and they are where many bugs are. |
| **Tasks as coroutines (`iter.Pull`) behind `host.Runtime`** | Chosen. One runs at a time, in the seed's order. A kill is a panic in each task's wait. |

- A context tells of its end only through a goroutine, so the world polls the waiting tasks' contexts, at most every 500 µs of simulated time.
- `crypto/rand` follows the seed for the whole process, so many seeds take many processes.
- Pebble's `CrashClone` draws in the order of a map, so we keep all of what is unsynced or none. Its compactions are off.
- A profile of 40 seeds, at 0.16 s each, was flat: a quarter allocation, 11% signature checks, 15% opening and flushing Pebble, 7% the watchers.

## Making broken rules show

The history checker sees a broken rule only if further faults turn it into a wrong answer. So watchers check each rule where it applies, from frames and disks.
We broke 30 rules, one at a time, and ran up to 500 seeds on each. The first version caught 19. Watchers for claims, boots, fences, refusals and intact disks,
and aiming the broken seal at a commit in flight, caught seven more.

| Broken rule | First seed that fails | In the models |
|---|---|---|
| Acknowledge before anchoring | 1 | 248 of 32,000 |
| Send in a term that is not anchored | 1 | 2 of 32,000 |
| Forget the vote | 1 | 1 of 32,000 |
| Adopt any log that is long enough | 2 | 149 of 32,000 |
| A plain majority of claims | 33 | 7,869 of 100,000 |
| No new round after an anchor restarts | 1 | 578 of 100,000 |
| No boot IDs | 8 | 921 of 100,000 |
| Don't sync what the log replays | 20 | |
| Report a generation retired early | 59 | |
| Trust a heartbeat's commit index | 78 | |

The other four:

- Adopting a deposed leader's log survived 400 seeds, even with a theme for it. It has a story, which catches it.
- Leading on a stalled disk only delays, and seeds ask for progress only after the storm. It has a story too.
- A repair request without its term survives. We think that is because the group's commit index passes the promise anyway, which ends the wait.
- Matching a proposal by its serial number alone survives. We think that a deposed leader always drops its calls before it can apply another's entry.

## Runs

| Seeds | Calls | Faults | Result |
|---|---|---|---|
| 18,000, after bugs 1, 2 and 5 were fixed | 2.1 million | 749,000 | None failed |
| 20,000, with the added watchers and themes | 2.3 million | 794,000 | Two failed: bugs 3 and 4 |
| 1,600, after those were fixed | | | None failed |

The 18,000 covered 95 to 97% of the statements of `anchor`, `control`, `intent`, `node`, `replica`, `store` and `wal`, 90% of `ledger`, 89% of `link` and 76% of the library.
What they missed on the server is mostly malformed input, newer formats, full queues, overdue keys, the floor, and a node that no anchor knows.

## Bugs found

1. **A superseded node took a heartbeat meant for its clone.** A heartbeat's commit index rests on what the leader heard from that replica. If it heard it from a
   clone, and the heartbeat reached the original, Raft panicked (2 of the first 100 seeds). Where the original had other entries at those indexes, it committed them,
   and would apply them. Capping the index at the log's end stopped only the panic: 8,000 seeds then showed nothing, because a superseded node can get nothing out.
   We found the second half by reasoning. With a watcher on the commit index in unanchored promises, 2 of 5,000 seeds showed it. A heartbeat's commit index now counts only
   if the log ends in the leader's term. Test: `TestAHeartbeatMeantForAClone`.
2. **A request left with no intent on disk** (1 of 8,000 seeds). Two calls with one ID saved at once, the first timed out and dropped the intent, and the second was told
   that it was durable. Test: `TestASaveThatGivesUpLeavesAnotherCallsIntent`.
3. **A follower never caught up** (1 of 20,000). It was behind the leader's log, and the leader's store was too damaged to send. The follower then adopted its own log,
   which keeps its promise, rejoined, and left again, without ever asking the other follower. Its own log now comes last. Test: `TestCatchingUpWithoutTheLeader`.
4. **A damaged manifest let old rows win** (1 of 20,000; two replicas' stores differed). Pebble takes a damaged last record of its manifest for a torn write.
   In a new manifest only that record has the sequence number, so Pebble kept its tables and numbered new rows from the start. An old head could then come back
   over a newer one. A store whose tables are ahead of its next number now counts as damaged. Test: `TestACutManifestNeverLetsOldRowsWin`.
5. **The checker took "sent nothing" to mean "can never be sent"** (1 of 8,000). The intent of such a call can be resumed by another call with its ID. We first
   loosened the checker, and later fixed the client ([failed-saves.md](failed-saves.md)).

## Where the simulator was wrong

- Simulated time stands still while tasks run, so two calls could start at the same instant, and the checker mixed them up. Its clock now rises with each reading.
- The intent watcher wanted each request's own bytes on disk. A client keeps one intent for an ID, so of two calls with one ID either may stand for both.
- A fault aimed at one frame struck before the watchers had seen the rest of that write, which they then checked against the restored disk. Faults now strike after the write.
- A commit that had to succeed shared its ID with the appliances, and one of them resolved it first.
- A node that exits because a segment was deleted under it is right to.
- The operator counted a joined replica with unread damage as a source for repair, and so held back the good disks. It did the same when an intact follower
  was out only because it could not copy from such a leader. It now also waits for every replica to catch up.
- Every cut delivered its backlog when it healed. That mended the very log that the first bug needs, and hid it from its story. Half of the cuts now lose their backlog.

## The run of 100,000

It found two more faults, neither a wrong answer.

- **A client waited 32 s on a dead connection** (seed 1909, in a first run that was stopped at 17,000). A change against reconnect storms doubled a time-out
  after each false alarm, and that time-out already grew with the round trip. It is now the larger of the two, not their product. `TestSlowSpellDoesNotHideALaterFailure` keeps it.
- **A node hung on a full disk during a repair** (seeds 3054 and 79233 of `a0e353a`). We knew that Pebble retries a failing flush for ever, and watched for that while
  waiting for one. But Pebble also stalls the *next* write behind it, inside the call. Its stalls are now off, and the store bounds its own unflushed writes.
  `TestWritesOnAFullDiskFail` keeps it.

The two hangs took their batches of 100 with them. The other 99,800 seeds passed: 11.5 million calls, 4.0 million faults and 2.8 million versions.
With the fix, those two batches passed, and so did 15,000 new seeds on `3c1850e`.

## What a seed costs

A seed takes about 0.2 s of one core of an AMD EPYC VM, and simulates about 8 s.

## The last copy on a disk that a fault took away

In one seed, the storm put back part or all of each of a shard's three disks within 0.64 s. The two that were struck first could not mend a version from the third, which kept crashing until it was restored too.
The shard served, and rightly said that those contents were damaged on every replica. The operator returned disks only to a shard that refused, so the audit failed.

Excusing `ErrDamaged` would also have excused a replica that deletes the last copy. So if every replica's disk has been struck, the operator now returns the disks that faults took away, one at a time, and the audit must then pass.
In that seed (7300578, at `cdb0c9f3`) the first disk that came back mended both peers within a second. A repair that dropped contents would be mended in the same way, so the tests fail if more than one run in a thousand gets there.
