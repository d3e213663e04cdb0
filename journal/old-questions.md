# Old IDs and long histories

All figures are from one node and its load on three cores of a machine that other work kept busy. Compare those that were taken in turns, and processor times.

## Old IDs

`benchmarks/lookups` had 14 million verdicts, or 2.4 GB, which is 18 times the block cache, and dropped the tables from the page cache ten times a second. It made 500 look-ups and 2,000 commits a second.

A look-up took about 15 reads. Most were not for its ID, but for the old head that its client had seen, which is up to 16 receipts from a milestone. All were made while its entry was applied, so every commit behind it waited too.

| Trial | Outcome |
|---|---|
| Make the reads before the call is admitted, and count on Pebble's cache | **Worse**: 26 reads for each look-up, and a p99 of 937 and 1,309 ms, against 129 and 297. The blocks had left the cache within milliseconds. We take that to be its policy, which gives new blocks less room while none is read twice. |
| Also have the store remember the results until the next checkpoint | 66 ms, and 37 for commits. Kept. |
| Give the memtables' room back to the block cache | Pebble charges them to it, so four busy stores, with two memtables of 16 MiB each, leave no cache. A test shows that. This benchmark has only one busy store, so the gain was not measured. |
| A milestone for every fourth version | Not tried. It would shorten the walk, but make each commit dearer. |

Three runs of each, in turns, p99 in ms:

| | Look-ups | Commits |
|---|---|---|
| Before | 298, 396, 330 | 274, 379, 329 |
| After | 67, 60, 125 | 17, 21, 40 |
| Before, while the machine was busier still | 1,847, 1,373, 2,366 | 4,428, 4,219, 5,173 |
| After, likewise | 2,567, 435, 169 | 1,010, 247, 127 |

At 1,000 look-ups a second, one run had 376 and 50 ms. Three nodes, and a quiet machine, have not been measured.

Two scenarios caught what the move broke. A leader whose reads hang no longer gave way, since its log was not held up: early reads now count as its own.
And a later attempt of an `Update` lost its turn on the way, so those are admitted at once.

## Long histories

`benchmarks/history` has one object with a million versions of 100 bytes, each in an entry of its own. Seconds, with the node's processor time in brackets, one run of each:

| | `log` | `watch` | `audit` |
|---|---|---|---|
| Before | 29 (21) | 34 (26) | 95 (82) |
| One iterator for a page, with a seek for each row | 28 (18) | 33 (24) | 43 (35) |
| Stepping to a row that is near, and remembering empty ranges | 26 (14) | 25 (16) | 25 (18) |
| Three pages are fetched ahead | 15 (13) | 15 (13) | 15 (19) |

On a far busier machine, before and after were 50, 71 and 79 s against 18, 26 and 27.

We had expected one iterator to be enough. But a seek backward still searches every level, so only stepping is as cheap as a scan. Pebble is now about 12% of the node's time.
The rest, and the client's 16 to 20 s, is a proof for each version: Merkle paths, their bytes and their garbage. A page of records, which has one signature, reads 470,000 a second.
Next would be one proof for a page of a history, or checking neighbouring paths together. An object whose versions lie far apart in a busy shard still costs a seek for each, and was not timed.
