# Changing the root key: wrap every generation afresh

## The problem

Every generation's key stays for reading, wrapped by the root key: 52,560 more a year on each shard. A new root key is little use while the old one still opens them,
or while nodes can't start without it.

## Options

| Option | Outcome |
|---|---|
| New generations go under the new key, and the old key stays | It can never be given up. The secret behind the digests never rotates, so it stays under the first key for ever. |
| Keep the old root key in the state, wrapped by the new one | One entry, and the old key leaves the folders. But a leaked old key still opens all history on any later disk. |
| The leader wraps them afresh, and logs the results | Sound, but needs a new kind of entry and reads of the store before the log. |
| **Every replica wraps them afresh as it applies the keyring** | Chosen. |

Replicas must get the same bytes, so the new wrap keeps the old one's random nonce. That nonce is only ever used for that one key and label.
An entry does 256 generations. A year of them took 206 entries and 0.22 to 0.26 s of applying in three runs, and at most 4.2 ms an entry (one ledger, its store in memory, a busy machine).

This makes the stored keys change, where a split relied on their never doing so: a child's replicas copy them from any later state of the parent.
So a parent puts the work off until its child is born. We found that by reading; 3,000 simulated runs had not.

From feature level 2 on a shard keeps fewer keys, and a change rewrites far fewer: see [kept-keys.md](kept-keys.md).

## When the old key can go

Not when the shards have committed the change: a restart replays the log from the last checkpoint, whose keys are under the old root.
So each node reports whether all its stores have passed the last entry that needed it, and `keys root use` waits for that. That wait is nearly all of its 18 s.
A wiped or restored replica starts from a peer's checkpoint, and so never sees the old key.

At first, `use` of the key in use changed nothing, and said at once that no other was needed. Of 3,000 simulated runs, one had an earlier call for another key still in flight,
which then took effect. An operator who had deleted that key by then would have halted the cluster. Now every `use` is a change, which ends all earlier ones, and a call that is overtaken says so.

## A key that goes missing

The first design took the folder's keys as they were. Then one wrong edit, pushed to every node, would halt them all at the next rotation.
So a running node keeps every key that it has had, and reports the ones that its next start would lack.

The control group used to unwrap nothing. A node that held only that group, with a wrong root key, could have made a generation that halted every shard.
Now its replicas halt too, and a rotation takes effect only if its keys are under the root key in use.
