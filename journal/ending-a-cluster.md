# A restore ends the old cluster, and takes its date once

## The problem

Two clusters with one CA can each give a verdict for one ID. `restore` refused while it could reach an old machine, and could do nothing about one that was off.
Between restores of one backup, the protection was the date: a restored cluster took a new epoch, floor and key generation at every start or break, until its first write.
That needed a lease on the control group, which slow disks defeated. It took 223 lines, and had three open stalls. With syncs of 1.2 s, its test failed with one seed in three.

## The design

Anchors that must remember make a cluster that was off wait for an admin. That leaves three things to do.

1. **Retire the anchors that answer.** A majority of each set is proof. One that is put back is cold, and the rest are too few to fill it.
2. **Otherwise take the admin's word**, and wait twice as long as the memory of a stopped anchor lasts. On loopback, where memory never expires, delete it.
3. **Record the end in `ca.register/`**, so that `resume` refuses. Each entry has its directory, and a change goes to all of them. Otherwise a second restore from the original's directory would not be known in the first one's.

The date is then taken once, when the control group first serves, which follows the first `resume`.

## Options

| Option | Verdict |
|---|---|
| `resume` sends the date | It would take two steps, and a development cluster, which starts without `resume`, would need a second way. Nodes that date themselves need neither. |
| Only the control group's leader takes the date | During an upgrade that leader may be of the earlier release, which waits for a write. So every node tries, and the map's version picks one. |
| Take the latest of the control nodes' clocks, as before | We kept that at first. Its broken rule survived: the cluster's time already corrects a clock that is seconds off. So it went. |
| Go on while old nodes run, since retired anchors stop them | Safe, but a forgotten `--rehearsal` would then end a healthy cluster. A node that can be reached can be stopped, so `restore` still refuses. |
| Need no flag on loopback, where the memory can be locked and deleted | The anchors may belong to another user or container, and one rule is easier to state. |
| Need no flag for an earlier restore that the register calls unstarted | It may have been started from a copy of its directory. |

The new cluster is recorded just before its folders appear. We first recorded it with the retirement, and the `restore-cluster` scenario showed the cost:
a restore that was killed while it wrote left a cluster in the register that the next try could not retire.

## Machines that the restore does not know

We first took the sets in the backup and the register to be all. An independent test restored from files that were older than an `anchor add`, and the nodes of the new set served on.
So each node's record has a hash of its map's sets, and a hash that matches no map at hand needs the admin's word.
A newer map version or access number would have been enough, but nearly every restore meets those. The sets' addresses would be better, but a record is written with every commit.
If most of the known anchors were put back to before the `anchor add`, they show nothing.

Another test restored twice, from two copies of the admin's directory. So a retirement by a restore that the register does not know also needs the word.
A restore records its tag before it retires anything, and can be run again. If the original's anchors are gone, nothing shows the other restore, and the word covers it.

## What is given up

A restore that has only served reads can no longer be started again after another has served. A cluster of the earlier release in that state takes its date for good when its first node is upgraded.

## Measured

In the simulator, with syncs of 1.2 s, the first read came 54 to 69 s after the first start, over 40 seeds. It was 59 to 86 s before. That was with the anchors' second sync still in place.
No read was refused afterwards, and an ID from before the first write committed, with every seed.
