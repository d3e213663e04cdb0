# Audit: evidence that doesn't come from the receipt

## The problem

A receipt names a key generation and a log position. Checking it against itself shows nothing: the bug to find is a shard that commits under a retired key,
and signs a receipt that says so.

## Options

| Option | Outcome |
|---|---|
| Generations never fall along a chain | Kept, but weak. A quiet object has one commit in many rotations, and a stale one still rises. |
| Compare a receipt's time with the control group's rotations | Reads two clocks, and shards rotate at different moments. |
| A signed list of each shard's rotations, fetched once | 52,560 entries a year for each shard. A file for one object would also have to prove which shards owned it, through every split. |
| **With each page of receipts, the two rotations around each generation that they name, stated for that object** | Chosen. The shard stores the position when it applies a rotation, so a commit costs nothing more. A split's child inherits those values. |

An object only moves to a higher epoch or a higher shard ID, so (epoch, shard, index) orders its whole past, with no map of splits.

A receipt has its entry's index, but not its place within the entry. So either generation passes in a rotation's own entry. Closing that would take a field in every receipt.

## Positions are not enough

We broke the server three ways, and audited 8 objects that were written through 12 rotations in the simulator (`cmd/ledgerlock-break/rules/fleet.txt`).

| Bug | Versions | Findings | Found by |
|---|--:|--:|---|
| A request that races a rotation commits under the old generation, and its receipt says so | 629 | 61 | Its position is after the retirement |
| The same request keeps its old wrap, but the receipt names the new generation | 629 | 80 | Its contents don't open under that generation |
| Receipts don't link to the version before | 559 | 551 | The hashes |

In the second, every signed statement is consistent. That is why an audit opens the contents by default, for 2.0 s against 1.4 s on 240,000 versions.
An exported file holds no keys, so `verify` can't repeat that check. The first row finds fewer than the second, which we put down to commits in the rotation's own entry.

The head's statement comes first in a file, so a history that was cut short doesn't verify.

## Sharing the readers

An audit's pages wait in the same queues as everybody's `get`. The first version had 128 reads of 256 receipts under way. It now shares 4,096 receipts among up to 256 reads.
On 1,000 objects with 523,000 versions, in three alternating runs on a crowded machine, the slowest `get` beside it fell from 331-803 ms to 138-204 ms, and the audit went from 6.1-10.4 s to 9.0-12.6 s.
Simply keeping 16 reads under way gave 77 ms in another run, but would take a round trip for each 16 objects.
