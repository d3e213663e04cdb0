# Rollout: the cluster is the record

The first release kept nothing but each object's verdict, as this entry describes. That let a rerun overwrite later changes, and [rollout-record.md](rollout-record.md) has what was added.

## The problem

A rollout to 60,000 objects can be killed anywhere, and rerun from a machine that has lost its disk. It must finish, and change no object twice.

## Options

| Option | Outcome |
|---|---|
| A progress file | It goes back with the disk, so it could only be a hint. The shards already hold one verdict for each object and ID. |
| `Put` with the ID on every object, blindly | Correct, and the shortest. But a rerun at 10 a second spends its rate on objects that are done, and a dry run needs other code. Worse, a half-finished rollout that is rerun with an edited file commits the new contents on the other half, under the same ID. |
| **`Lookup` on every object, then `Put` on the rest** | Chosen. A reused ID is found before anything is sent. The first pass is the dry run, and its replies bring the keys and heads that `Put` would otherwise ask for. |
| One call that the server fans out | Contents are sealed for each object by the client, so it would save no bytes. |

Only the third was built. Its first pass took 0.8 s of the 2.4 s for 60,000 objects (tmpfs, shared cores).
The price is that a shard which doesn't answer at the start stops the whole rollout, where a blind one would change the other shards.
The listing has that limit anyway.

Two machines that started different files under one new ID at the same moment both passed the first check, and some objects got each file. The record now picks one.

## Time-outs and the rate

A deadline for the whole command would end a rollout that is slow on purpose, and one for each object would end large contents that queue on a slow link.
So it gives up only when no call at all has been answered for `--timeout`.

A limit on starts alone is no limit on the fleet: in an outage 2,048 calls would pile up, and commit together. With `--rate`, the calls under way are also held to one second's worth.

## A pipe that fails

The manual's revert was `get --version N | rollout -`. Running it with a version that didn't exist emptied every object: `get` failed, and empty contents are legal.
A rollout then refused empty standard input, and an empty `--prefix`, which is what an unset shell variable gives.
That fixed one input of the kind: `get > file` leaves an empty file in the same way. Now all empty contents need `--allow-empty`.

## The worst gap was afterwards

The rollout itself met its 10 s at the first try. But it left a state directory of 117 MB, mostly settled intents, and the next `get` took 0.25 s instead of 0.01 s.
A closing client now rewrites a log that is over a third garbage. What is left is a proof for each of 60,000 heads, and about 0.1 s.
Keeping no heads in a rollout would remove that too, but they are what exposes a rollback of every machine, so they stay.
