# A rollout is one stored plan

## The problem

A rollout kept [records](rollout-record.md) that could grow, one under each prefix that its runs named. Any profile could run the ID under its own prefix, without reading the others' records.
So each run had to prove that no run had begun anywhere. It used the ID's date, a margin of twelve minutes, marks, and a search of every shard. About 38 bugs came from that, and three were open:
[wrong clocks](bugs/uncorrected-clock-overwrites-hotfix.md), [an old run of a fast ID](bugs/old-run-of-fast-id-overwrites-hotfix.md) and [a deletion that passed for a revert's](bugs/deletion-passes-for-a-reverts.md).

## The design

An ID has one plan, which never changes. The pages lie under the rollout's prefix, with a random name. The root has only that name, is named after the ID alone, and commits last, under the rollout's own ID.
So the ordinary verdict table makes the create atomic, an abort that comes first closes it, and a floor refuses it once a loss has taken the plan. No new kind of entry was needed.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is the root? | Under nobody's prefix. Nodes let any client read it, and any writer commit its first version under its ID. | Under the prefix: two prefixes would get two plans. With the header in it: an appliance knows the ID, and would read the message and the digest. |
| Who may make a plan? | A writer of the whole prefix, since the header lies there | A check of the root's contents at admission, which would put the plan's format into the servers |
| How does the root commit? | As an `Update`, which is known by its description | A `Put`. One refusal, as for a retired key, would bind the ID to a random name that a killed run took with it. |
| What does a plan expect? | The version. A number is used again only after a loss, whose floor refuses the ID. | The hash too: 35 bytes an object for good, in place of 3 |
| Does a revert have pages? | No. It names the rollout, whose version on each object is a fact once it is aborted. | Pages from the receipts. They would need quota, and a halted shard's objects could never be added. |
| May a later run create more? | No, so an abort knows every name | The notices of the old design, which doubled the writes of a creation |
| A run brings waves that the plan lacks | It sets a mark, and a later run without waves is refused | Refusing that run, which would break the guide's canaries before waves |

Any writer can take an ID that has no plan yet, and so deny it to others. That takes knowing the ID first, and replaces nothing.

## IDs from before level 2

A half-finished old rollout must get no plan from today's heads. The change that starts level 2 records a date, and nodes answer `TOO_OLD` on the root of any earlier ID.

- The time of that change is not enough. A fast clock's ID may be ten minutes ahead, which was one of the open bugs. So the date is the latest that a shard could have admitted.
- That alone would refuse every rollout for ten minutes. So nodes tell clients to date new IDs there, as after a loss. The first version told them only in the greeting, and a test showed a client that was already connected minting a refused ID. They now get a notice.
- A mark in new IDs would miss those of other languages and of `id --from`. Looking for old records is the search again, and misses the first release's runs, which left none.

## Without a plan

A revert must work over a quota, and in an upgrade that is not finished. Its commits are safe without a plan, so it goes on and stores the plan when it can.
The first version let an abort of such a revert answer that nothing had begun. The revert now closes its ID on a mark beside the root first.
An abort of a rollout whose plan is lost [needs a ban](bugs/abort-of-lost-plan-says-final.md) to be final.

## Time and memory

`go run ./rollouts -reports=false` in `benchmarks`, with contents of 1 KiB. The command, three nodes and three anchors shared 4 cores of a machine that others kept fully busy, with their data on tmpfs. Each figure is one run, so the times are rough.

| Command | 100,000, before | 100,000 | 1,000,000 |
|---|--:|--:|--:|
| `rollout` of one file | 8.7 s, 322 MB | 5.1 s, 218 MB | 44 s, 248 MB |
| Its revert | 10.6 s, 516 MB | 11.2 s, 327 MB | 238 s, 354 MB |
| `rollout --create --objects` | 10.6 s, 640 MB | 4.1 s, 215 MB | 43 s, 430 MB |
| `rollout --from`, twice | 11.9 and 12.8 s, 460 MB | 9.0 and 10.3 s, 307 MB | 118 and 111 s, 449 MB |
| Its revert | 18.1 s, 558 MB | 12.9 s, 339 MB | 199 s, 422 MB |
| `rollouts show` | 9.9 s, 401 MB | 6.0 s, 241 MB | 90 s, 317 MB |
| `rollouts abort` | 4.6 s, 176 MB | 3.3 s, 112 MB | 27 s, 139 MB |
| A canary of 1% | 3.9 s, 125 MB | 0.7 s, 43 MB | 3.9 s, 109 MB |
| `audit` | 5.8 s, 251 MB | 4.8 s, 175 MB | 66 s, 280 MB |

The goal for a million is 60 s in 500 MB. The memory is met. On these cores the time is met only by a rollout of one file and by an abort.
A revert makes three or four calls for each object, each with a proof to verify, and took 171 to 216 s of its own CPU. `--from` reads each head's receipt, and each file twice.

What each step gave:

| Step | Effect |
|---|---|
| Pages stay packed in memory, and are unpacked 32,768 entries at a time. A run of a new plan asks no object first. | At 100,000, `--create` went from 640 to 349 MB, but `--from` stayed at 412 MB. The guess that the plan was the cost was wrong: the state directory held a proof of every head. |
| The commands add no heads to a state directory that has 65,536 | At a million: 642 MB for `--create`, 606 for `--from`, 517 for a revert and 814 for `show`. Lowering the directory's own limit would have dropped other objects' proofs. |
| The heap grows by half between collections, and two copies of the names are gone | 430, 433 and 422 MB. These two were not measured apart. |
| `show` counts reports one batch at a time, with the step above | 317 MB |

Fetching pages anew for each pass would save their 3 to 41 bytes an object, but a run could then meet a lost page after it had begun to commit. A run in waves still holds a status for each committed object.

### On more cores

`go run ./rollouts -objects 1000000 -reports=false -brief`, with random contents, on a disk. It had 32 cores at the lowest priority, beside a load average of 35 to 150. Each figure is one run.

| Command | Time | Its own CPU | The servers' CPU | Memory |
|---|--:|--:|--:|--:|
| `rollout --create --objects` | 69 s | 85 s | 133 s | 423 MB |
| `audit` | 68 s | 128 s | 193 s | 290 MB |
| `rollout --from --dry-run --diff` | 133 s | 518 s | 357 s | 455 MB |
| `rollout --from` | 102 s | 340 s | 410 s | 448 MB |
| `rollouts show` | 45 s | 184 s | 308 s | 334 MB |
| Its revert | 86 s | 429 s | 729 s | 442 MB |

Two things had changed, and neither was measured alone. A diff read 64 objects, and then printed them while nothing was under way, which had taken 291 s on other cores. It now reads up to 2,048 while it prints the last, and works the diffs out side by side.
An audit of short histories keeps 1,024 reads under way, in place of 256.
The profiles of a revert and of `--from` are flat, in the command and in the nodes. What is left is the number of calls: a revert of `--from` makes four for each object, of which two reads could be one.

## Listing side by side

A listing learnt where each shard ends from that shard, so it asked them in turn. The first page now has the other ends, as a hint.
A node makes four pages at once for one name, so the client has three calls under way, and one more for each 3 ms of its round trip, 3 ms apart.
In the simulator, with 97 shards from 60 ms away, a listing went from 6.2 s to 0.53 s, and a rollout of one object from 6.7 s to 1.1 s.
On real processes, with 96 shards and `benchmarks/distant-shards.sh`, `list` took 0.56 to 0.58 s, and the rollout 1.13 to 1.16 s.

A client holds two pages of each shard. At 4,096 objects a page, 256 shards would make that the whole of a million. Pages now shrink as the shards grow, to 65,536 objects between them.
A page also waited for a log entry, which woke and wrote to every idle shard. It now waits as a read does. A page of records still needs the entry, as the simulator showed at once.

## What did not go

The dates, the searches, the marks for other profiles and the notices are gone, from the client and from the ledger. But package `fleet` is about as long as it was, since it gained the planner, the review, and the reading of old records.
The [correction of small clock errors](bugs/slow-clock-overwrites-hotfix.md) was deleted and put back: a restored cluster's date has come to need it.

## Checks

`internal/testing/rollouts` mixes plans, killed runs, hotfixes, aborts and reverts by three profiles, with every clock up to an hour wrong and jumping. Hotfixes sometimes borrow the rollout's ID.
On real processes it takes 400 steps. In the simulator, 64 further runs of 150 steps made 1,561 plans, 2,509 commits, 556 reverted versions, 2,528 hotfixes and 387 aborts, and broke no rule.
