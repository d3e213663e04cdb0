# Authors: beside the receipt, and in the log before the record

## The problem

Nobody could tell who had made a change. The answer must come from the certificate, be signed by the cluster, and survive retries.
Receipts of the first release must stay the same byte for byte, and its clients reject any statement that they do not know. Bytes on disk limit the main job, and the budget was 3% of about 1,570 a commit.

## How it is attested

| Option | Outcome |
|---|---|
| A field of the receipt | Old clients could verify no new commit. |
| In the binding | The client computes that, and a retry by another name would be another request. |
| An unsigned field of the reply | Nothing to show an auditor. |
| **A statement of its own, with the receipt's ID and head, on request** | Chosen. A commit's reply does not change, so the main job signs and sends nothing more. |

The node writes the name into the request, and not into the transaction. A node of the first release rebuilds a request when it forwards it, but passes a transaction on with any unknown field.
A client could have chosen its author through such a node.

## Where it is kept

| Option | Outcome |
|---|---|
| Only in the logged request | Free of any feature level, since every release stores that as it is. But a contents retention drops it, and `log` would read every version's contents. |
| Only once the feature level is in use | Our first design. An upgraded cluster would record no author until somebody ran a command that nothing prompts. |
| The level goes in use by itself | That ends the way back at the last node's upgrade, which [feature-levels.md](feature-levels.md) rejected. |
| **In the request always, and in the record once the level is in use** | Chosen. The entry says which. Authors begin with the upgrade, which can still be undone. A read goes to the request only if the record has none. |

So only a contents retention can cost an author, and only of a version from between the upgrade and `finish-upgrade`. `init` puts the level in use from the start.

## What it costs

An appliance's objects usually have its name in theirs. The log and the record then keep only where it stands. These are the encodings' sizes, which the store does not compress:

| Author | In the log | In the record | Of 1,570 bytes |
|---|--:|--:|--:|
| Any name that stands in the first 64 bytes of the object's | 4 | 3 | 0.4% |
| `admin` | 8 | 7 | 1.0% |
| Another name of 20 bytes | 23 | 22 | 2.9% |

A record took 181 bytes, so the first two cases stay under the limit of 200, and a name of over 17 bytes that is not in the object's does not.
A table of names in each shard would make every author two bytes. We did not build it: it adds a look-up to each commit and a table to each replica, for writers who are mostly people.

At 40,000 commits a second as `admin`, on six cores of a machine that other work kept busy, the servers took 104.5 and 101.6 µs a commit before the change, and 99.0 and 96.8 after it.
Their p99 was 20 and 17 ms before, and 22 and 21 after. Four runs of 6 s can't resolve a cost that small.

## The checks

The checker verifies an author's proof with its own code. It requires one author for each version, whose client had sent the ID before anyone knew the verdict.
Half of the simulator's clusters start with the level in use, and there no version may lack its author at the end. In the others, the first deletion puts it in use in mid-storm.
