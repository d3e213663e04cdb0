# Compressing contents, for readers that may know no compression

## The problem

The disk bounds the sustained rate: three replicas wrote about 4,800 bytes for each commit of 1 KiB. Links are paid for by the megabyte. Ciphertext does not compress, so only the client can do it.

Appliances upgrade late, and the feature level does not cover them. A released reader hashes the transaction that it is sent, ciphertext included, and compares that with the receipt's binding.
It then decrypts the ciphertext, and compares the result with the digest. So a node can't simply unpack the contents and encrypt them again: the binding would differ.

## The format

| Option | Outcome |
|---|---|
| A codec byte inside the ciphertext | A released reader finds the wrong digest, and calls it a bad proof. |
| Sign a second receipt, with the binding of a plain transaction | An ID's statement must be the same bytes for ever, and the chain's hashes cover the binding. |
| Store both ciphertexts | It writes more than before. |
| Bind only the plain ciphertext, which the leader can make again | Released readers work. But reads and salvages check stored contents against the binding, and a salvage has no keys. |
| That, with the compressed ciphertext's hash as a third wrap | Both of our clients would accept it. A client that follows the released protocol to the letter hashes two wraps at most. |
| **That, with the hash appended to `change`** | Chosen. `change` has a length in the binding, and no rule for readers looks inside it. |

So a transaction has two forms with one binding, and either can be checked without a key. The plain form's `change` has 36 or 68 bytes, which admission refuses, so no other transaction shares that binding.
The client encrypts twice, and the leader makes the plain ciphertext to check its hash. Without that check a writer could commit a version that only new readers can verify.
The two ciphertexts share a data key that is used for nothing else, and their nonces differ in one bit.

## Knowing the feature level

A ping gives the level of one node's map, and a restore can take it back. The shard instead says `takes_compressed` in the keys that it hands out, from its own logged level.
The permission thus lasts as long as the keys. A request that was saved before a restore has retired keys, so it enters the log without its contents, and gets its verdict.
A leader that has yet to apply the level answers "busy".

`Session.Prepare` does not compress. An earlier release could submit such a request, but would compute another binding, and report its own receipt as an earlier request's.

## The level

These are means over configuration files from `/etc`, systemd and Go modules: 300 of about 1 KiB, 136 of about 4 KiB, and 220 with a mean of 161 kB. Times are from one run on a busy machine.

| Bytes; µs to pack; to unpack | 1,007 B | 4,185 B | 161 kB | µs to give up on 1 KiB of random bytes |
|---|--:|--:|--:|--:|
| S2 | 593; 9; 1.3 | 1,574; 18; 4 | 32,328; 293; 140 | 0.5 |
| Zstandard's fastest, without Huffman coding | 611; 15; 1.3 | 1,530; 25; 5 | 26,498; 1,040; 240 | 0.9 |
| **Zstandard's fastest** | 462; 20; 5.6 | 1,177; 54; 20 | 22,379; 754; 167 | 0.9 |
| Its default | 452; 28; 9.8 | 1,135; 44; 9 | 21,204; 1,074; 188 | 3.3 |
| Its better | 447; 26; 7.4 | 1,105; 78; 13 | 19,686; 2,611; 204 | 32 |

We had planned to sample the bytes first, to skip random contents. The fastest level gives up sooner than the library's own estimate runs (1.7 µs), so there is no such test.

## What unpacking may cost

The size is in the clear, so a node charges it to the byte budget before it decrypts anything. Both quotas count it too.

Live bytes first counted what is stored. A client at its limit then could not change one digit if the result compressed a byte worse, and nor could it revert a rollout to smaller contents that compress less.
Letting any replacement of the same plain size pass was no cure: a client could fill its limit with compressed zeros, and replace each with random bytes. So a head counts at its full size.
A head that is remade while its contents are damaged everywhere counts at its stored size, which is all that a placeholder knows.
A frame must be one segment of exactly that size. Its blocks are limited too, because each may make the decoder build tables.

The budget was not enough. It bounds the calls under way, and a few hundred bytes still made an event loop unpack, encrypt and hash 1 MiB, over and over.
Commits that unpack over 16 times now go to one goroutine, at which names take turns. With all processes on two cores (`go run ./flood -only unpack -duration 3s`), other clients had:

| ms, three runs | p50 | p99 |
|---|--:|--:|
| No flood, one run: direct; forwarded | 1.4; 2.1 | 5; 8 |
| On the loop, direct | 6.9, 6.3, 7.2 | 25, 25, 25 |
| On the loop, forwarded | 17, 15, 22 | 30, 28, 39 |
| Off the loop, direct | 3.3, 3.3, 3.3 | 14, 14, 14 |
| Off the loop, forwarded | 3.0, 4.0, 4.4 | 13, 16, 17 |

## What it gains

| For 1 KiB | Not compressed | Compressed |
|---|--:|--:|
| Bytes that three nodes write for a commit | 4,600, 4,795, 4,795 | 3,040, 2,942, 3,154 |
| All servers' µs for a commit, on one core at 8,000/s | 118, 113, 118 | 113, 115, 115 |
| The client's µs to seal text | 6.0 | 14.9 |
| The client's µs to seal random bytes | 4.7 | 5.3 |
| The leader's µs to admit text | 4.1 | 11.3 |

The first two rows are `ledgerlock.sh 8000` without and with `--text`, and `write_bytes` from `/proc`. To a server, random contents are the same as text that is not compressed.
The others are one run of `BenchmarkCompression` in `internal/shared/seal`, on a busy machine.

Many tests had committed zeros to fill a link or a disk. Some failed, and others would have passed without testing anything. Scenarios' clients therefore compress only if the script asks.
