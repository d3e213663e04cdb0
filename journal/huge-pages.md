# Huge pages for a node's heap

## The problem

A fleet's commit touches a few dozen pages that no recent commit has: its connection's allocations, its object on three replicas, and fresh memory for its entry.
[Loading them ahead](cold-connections.md) still took 3.5 µs. A virtual machine walks two page tables for each, and takes 2 µs to fault in a small page.

We had [rejected huge pages](tail-of-the-commit.md#what-we-tried-on-the-heap) once, for stalls at the start of a burst. But [a machine whose host has not backed its memory](fleet-limit.md#why-one-run-in-three-was-spoiled) stalls with either size. Valkey has had huge pages in all our comparisons.

## The options

| Option | Outcome |
|---|---|
| Tell operators to set `transparent_hugepage=always` | It changes every program on the machine, and a container can't. |
| Collapse the heap's pages under load | p99 of seconds, in an earlier trial |
| Mark the heap as it grows | Not built. Go maps 4 MiB at a time, without the mark, and has touched them before we could know. |
| **Have Go map up to 4 GiB at the start, mark that, and free it** | Chosen. Go keeps the mapping, and fills it from the bottom. |

`make` may fill a slice with zeros, which would take the memory. A `strings.Builder` never does. A trial mapping comes first, since Go ends the process if a limit on address space refuses it.

## The measurements

One node of a cluster had huge pages, and the others did not, so all met the same load and noise. First on a busy machine, by `perf`: three nodes, 42,000 clients, 20,000/s and rounds of 15 ms.

| µs a commit, if all nodes were like this one | Small pages (two nodes) | Huge pages |
|---|--:|--:|
| Loading connections ahead | 3.5, 3.2 | 2.3 |
| Decoding, rights and quotas | 7.1, 7.0 | 5.8 |
| Sockets and TLS | 26.7, 25.7 | 24.4 |
| Applying | 5.3, 5.1 | 4.7 |
| The collector | 3.0, 2.8 | 2.6 |
| Page faults | 2.5, 3.5 | 5.1 |
| All | 76.4, 76.6 | 71.2 |

That machine gives free memory back to its host, so a huge page's first touch took about 3 ms. Where the memory was backed, 2 MiB took 0.06 ms as one page, and 1.0 ms as 512.

On a quiet machine, with 60,000 clients at 130,000/s, two nodes with huge pages took 16.4 and 16.5 µs for each of the cluster's commits, beside 17.6 and 17.4. That is 4.3 µs in all, or 6%.

## The price

A node holds 6 to 12 MiB more when it is nearly idle, and 40 MiB more of 600 under load. `transparent_hugepage=never` turns it off.
