# Rollback protection: anchor each replica's promises below Raft

Figures marked † come from measurements that preceded the code. We did not measure them again.

## The problem

Raft assumes that a disk keeps what it acknowledged, and Harborlight restores disks from snapshots.
With three replicas one restore is enough: A and B hold an entry, B is restored, and B and C elect a
leader while A is away.

We knew that this is real from two directions. On raft v3.7.0, one restored disk and a partition lose a
committed entry without a panic†, and etcd with two of three members restored lost all of 50
acknowledged writes and went on serving†. And etcd's tracker shows what users meet in the lucky case:
a follower that panics for ever with "tocommit is out of range"
([etcd#10166](https://github.com/etcd-io/etcd/issues/10166), [etcd#13509](https://github.com/etcd-io/etcd/issues/13509)).

## Options

| Option | Why not, or why |
|---|---|
| The leader anchors the shard's committed head | It shows a loss, but doesn't mend one. Raft never lowers a follower's match index, so a restored follower panics or is rejected in a loop†. A forgotten vote needs a second mechanism. |
| Every restart is a new member | After a power cut of all machines, no quorum is left to admit anyone. |
| Anchors in memory only | Saves an fsync, and loses everything in that same power cut. |
| Anchor in parallel with the fsync | After a crash the anchor can be ahead of an honest disk, which looks exactly like a rollback. |
| **Anchor each replica's promise after the fsync** | Chosen. Raft stays stock, and one repair covers restored, wiped and damaged disks. |

Randomized models of the chosen rules found no violation in 200,000 schedules†. With one rule dropped they found:
no anchor, 4,647 of 32,000†; acknowledging before anchoring, 248†; adopting any log that is long enough, 149†;
sending in a term that is not anchored, 2†; forgetting the vote, 1†. Those last two are why the simulator
watches frames and disks for the rules themselves, and doesn't wait for a lost commit.

## What we changed while building it

- **Records are always whole.** The design had partial anchor writes, with versions to keep them in order,
  and an early draft got that wrong†. A promise is about 60 bytes and a node has a handful, so a whole record
  is smaller than the disk block that it lands in. The rule and its failure mode are gone. This would need
  another look at some thousands of replicas a node.
- **An anchor has two files, written in turn.** A damaged file just makes the disk an older one. The protocol already
  treats every started anchor as possibly restored, so the disk needs no recovery logic.
- **A follower that is far behind repairs itself like a stale one.** Raft's snapshot message carries no data. It
  only tells the follower to leave, fetch a log that keeps its promise, and come back. So there is one
  way to install state, and the rare path (repair) is exercised by the common one (lag).
- **Incarnations start from the clock.** With "highest seen plus one", a start that died after claiming at
  one anchor leaves that number there. The next start can pick the same number without that anchor, and is told
  that it is a clone when the anchor returns. Any number is safe, so we use the time, and go higher if refused.
- **The log needs no chain of batches.** The first idea was for each batch to name the one before, to catch missing
  segments. But each segment starts with every replica's promise, and two Raft logs that end in the same
  entry are the same. Comparing those ends is enough, and lets a node drop any segment that nobody needs,
  even one in the middle, so an idle or stale replica doesn't pin the log.

What anchoring costs is in [anchoring-cost.md](anchoring-cost.md).
