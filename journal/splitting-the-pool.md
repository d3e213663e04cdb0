# Splitting the pool

**The problem.** In release 0.6, `link.Pool` had 229 methods and about 190 fields under one lock. It was two transports, the ticket's goroutine, the admins' calls, and all that a client knew of its cluster.
Each transport updated that knowledge with its own code, and several bugs were news that only a connection had brought. Tries, credits and leases then took the pool to 258 methods.

**The design.** The split changes no behaviour.

| Part | What it is | What it needs |
|---|---|---|
| Package `manage` | Functions for the map, the status, the register, labels and losses | Five methods of a pool |
| `knowledge.Cluster` | The time, the floor, the key generation, the nodes and the greeting. Both transports feed it through `Hear` and `HearGreeting`. | Nothing. Its owner's lock guards it. |
| `link.core` | The lock, the options, that knowledge, and the policies that both transports consult | Nothing |
| `link.datagrams` | Tries by datagram, and their sockets | Three declared interfaces, the lease and the ration |
| `link.tender` | The ticket, and the goroutine that keeps it | One declared interface, and the datagrams |
| `link.conn`, `link.lease`, `link.ration` | One connection's writes, the watches' lease, and the credits | The core |
| `link.Pool` | Calls, the choice of a transport, and finding, judging and moving connections | All of those |

## What it came to

| | Release 0.6 | Before the split | After it |
|---|---|---|---|
| `Pool`'s methods | 229 | 258 | 135 |
| Its own fields | 37 | 44 | 16, and 14 in the core |
| Its fields, with those of the parts in `link` that it holds | 189 | 191 | 185 |
| `link`'s lines, without tests | 6,354 | 7,066 | 6,556 |
| Its files, and those under 50 lines | 52, 19 | 52, 17 | 33, 2 |
| Its named durations | 71 | 60 | 57 |
| Lines of `manage` and `knowledge` | | | 459 and 455 |

Fixes that landed during the split are in the last column, with about 60 lines.

**Nearly all of it was moved, and little was deleted.** Eleven setters became one struct of options, and the second copy of the code for the time, the floor and the keys' informant went.
The three packages together have more lines than `link` had, since interfaces, files' headers and one effect a line take room. No duration was deleted, and three moved.

## How it was checked

A seed's trace is a hash of which task ran when, and of every byte that was sent or written. Seeds 1 to 30 give the same traces before and after, from the second step on.
That shaped one interface. `Hear` returns its news and calls nobody back, so the pool wakes its goroutines in the order that it always did.

## What was considered

These were weighed and not built, so they have no numbers.

- **A lock for each part.** One reply changes the keys, the bucket, the path and its call together. Several locks would need an order, and a commit would take each of them.
- **A package for the datagrams.** They share `Call`, the bucket and the search with the connections. Most of those fields would have had to be exported.
- **The lists of nodes through `Hear` too.** Disowned nodes are written to a file, which must not happen under the lock. So each reply comes first to `learnFrom`, without it.

## What is left

The compiler keeps each part from the pool's other methods, but not from the core's fields, and the tender reaches into the datagrams' fields.
The search's driver, the mover and the idle timers are still methods of the pool, because each of them replaces its main connection.
