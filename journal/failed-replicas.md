# One replica's failure does not stop its node

## The problem

Any error of one replica stopped the process, on the theory that a restart recovers. That fails for an error that returns at every start, such as a missing root key:
one shard then kept all the others on its nodes down, and the control group with them. The simulator restarts whatever exits, and none of its faults outlasts a restart, so it never saw a loop.

## Every way that one replica stopped the node

| Cause | Now |
|---|---|
| An entry that can't be applied, a missing root key, or an error of the store or of a seed | The replica leaves its group, reopens its store, and is tried again. |
| A store that does not open | The same. All segments are pinned for it, since nobody knows which it points into. |
| A deleted replica's store that can't be removed | It is logged. |
| A full disk | The node still stops, since all its replicas share that. |
| Pebble can't write its manifest | The node still stops. Pebble's fatal handler must not return, and holds locks. If the cause lasts, the store then fails to open, alone. |
| A panic, in Raft or in our code | The node still stops. The replica's writes and calls in flight would be in an unknown state. |

## Choices

- **Try again, or stay out until a restart?** Staying out is simpler, but a passing disk error used to heal by itself, through the supervisor. A retry takes the path of a stale replica, so it needs no new rule for safety.
- **How often?** Each try writes the replica's unapplied log again, and that pins a segment of 32 MiB until a checkpoint. A try every few seconds would fill the disk, which stops the node after all.
  So the pause doubles up to 10 minutes, and a replica that lacks a root key waits for that key instead.
- **When all have failed, the node exits,** and names the cause. That is what a wrong `root-keys` always did, and a supervisor shows it better than a status line.

The simulator fails a run if a replica fails without an injected fault to blame, as it does for an exit. Otherwise this change would have hidden such bugs from it.
