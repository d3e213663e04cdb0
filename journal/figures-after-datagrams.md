# The figures after datagrams

**Cold commits and storms gained a lot, and the highest rate little.** With the data in memory, a fleet holds 150,000 commits a second, where 0.5 holds 130,000. On one real disk, neither build held 110,000 three times, and Valkey did.

## Method

0.5 is `78c07d8e`, and the peer is `valkey-gateway-fleet`. They took turns with 0.6, each with its own load, on four fresh VMs with 32 AMD EPYC cores. Half of each VM's memory was touched first.
On VMs A and B, 0.6 is `99e1fb72`. On C and D it is `ac6bcde4`. Later commits were not measured. Only figures from one VM were taken in turns.

The rest is [the usual method](../benchmarks/README.md#method): 60,000 clients, four nodes on 12 cores, 20 cores of load, and 15 s. The load shares caches, and keeps its intents on tmpfs.
"Stolen" is the core-seconds that the host held back in a run, with its set-up. The MTU was loopback's, and not 1,500.
In every run of `ledgerlock.sh`, all heads were checked, no call was closed, unknown or wrong, and 100.0% of 0.6's answers came by datagram.

## The highest rate

The command is `benchmarks/ledgerlock.sh RATE --fleet --keep --series`, with `DATA_DIR=/dev/shm` for tmpfs, or `peer valkey-gateway-fleet RATE`. On VM B, each run on the disk was followed by one on tmpfs, and no other pause.

| Data | System | Offered | VM | p50, ms | p99, ms | Server µs | Stolen |
|---|---|--:|---|--:|--:|--:|--:|
| Disk | 0.6 | 110,000 | D | 10.8; 10.2; 10.3 | 30; 28; **52** | 79; 80; 79 | 0.6; 0.5; 0.4 |
| | | 130,000 | B | 16.9; 13.3; 15.1 | **1,860**; 36; **1,021** | 70; 69; 70 | 0.7; 0.3; 0.9 |
| | | 145,000 | B | 21.5; 18.1; 18.7 | **1,822; 1,412; 1,460** | 67; 65; 65 | 1.6; 0.3; 0.5 |
| | 0.5 | 110,000 | B | 17.5; 16.5; 16.7 | **112; 64**; 30 | 73; 70; 72 | 2.9; 0.3; 0.4 |
| | Valkey | 110,000 | B | 16.8; 11.9; 14.8 | 41; 23; 35 | 79; 78; 81 | 1.3; 0.1; 0.8 |
| tmpfs | 0.6 | 150,000 | B | 14.1; 13.3; 13.7 | 43; 39; 41 | 63; 62; 63 | 0.4; 0.2; 0.4 |
| | | 160,000 | D | 16.5; 15.5; 15.5 | **57**; 48; 48 | 62; 61; 61 | 0.8; 0.3; 0.2 |
| | | 170,000 | B | 15.3; 17.0; 18.2 | **50.2; 75; 128** | 58; 59; 60 | 0.2; 0.2; 0.5 |
| | 0.5 | 130,000 | B | 17.2; 15.9; 16.5 | 41; 32; 35 | 70; 66; 69 | 2.3; 0.2; 0.4 |
| | | 150,000 | D | 26.7; 21.9; 19.7 | **185; 216; 129** | 69; 68; 67 | 9.7; 0.9; 0.2 |
| | Valkey | 120,000 | D | 5.0; 4.1; 3.8 | **55; 67; 72** | 81; 81; 81 | 1.5; 0.3; 0.2 |
| | | 130,000 | B | 5.8; 4.2; 4.9 | **50.2; 60; 59** | 77; 77; 78 | 1.5; 0.4; 0.6 |

No lower rate was tried, so Valkey's highest rate on tmpfs is unknown. Its settings were chosen for a disk. Twice the peer is missed.

These single runs on VM A chose the rates:

| System | Offered | Made | p99, ms | Server µs | Stolen |
|---|--:|--:|--:|--:|--:|
| 0.5 | 120,000 | 118,900 | 203 | 74 | 51 |
| Valkey | 120,000 | 120,000 | 80 | 74 | 1.3 |
| 0.6 | 130,000 | 130,000 | 46 | 69 | 3.7 |
| 0.6, for 10 s, under `perf` | 150,000 | 150,000 | 58 | 62 | 0.7 |
| 0.6, with 43,992 calls not started | 160,000 | 141,800 | 3,355 | 64 | 1.0 |
| 0.6, on three nodes | 160,000 | 142,200 | 2,447 | 68 | 29 |
| 0.6, on tmpfs, for 8 s, working off a queue | 190,000 | 196,600 | 351 | 57 | 0.2 |

### Beside the hardware's limit

| | Measured | The least | How we counted the least |
|---|--:|--:|---|
| Server CPU for a commit, at 150,000/s | 62 µs | 21 µs | [An estimate from the bytes and packets](datagrams.md#where-a-commits-time-goes) |
| The rate of 12 cores | About 197,000/s, with 11.2 busy | 570,000/s at most | 12 cores over 21 µs |
| Written for a commit | 5.1 kB. 0.5 wrote 5.0, and Valkey 3.9. | 3.1 kB | Three copies of 1 KiB |
| The rate that the disk sustains | About 92,000/s, by division | 150,000/s at most | The 470 MB/s that such disks gave before, over those bytes |

At 150,000/s the servers used 9.4 of their 12 cores, and the load 14.6 of its 20. This is 6 s of `perf` on one node at that rate, by the package of each sample's own function:

| What the cores did | Share | µs of 62 |
|---|--:|--:|
| The kernel | 30% | 19 |
| Go's runtime, of which `memmove` is 5.8% | 16% | 10 |
| SHA-256, ChaCha20-Poly1305 and AES-GCM | 15% | 9 |
| The front end, datagrams, rights and quotas | 8% | 5 |
| The ledger, shards, replicas, seals and proofs | 7% | 4 |
| Protocol buffers | 6% | 4 |
| The store | 5% | 3 |
| The rest | 13% | 8 |

We did not time the phases of single calls, or what they waited for.

### What stands in the way

1. **The disk's burst binds first.** The five slow runs of 0.6 on VM B kept up for 9 to 12 s, or about 7 to 9 GB, and then fell behind for good. On tmpfs higher rates held. The disk's own latency was not recorded.
2. **Then the tail binds, before the cores do.** At 160,000/s, p99 swings between about 30 and 55 ms from one second to the next, with two cores idle. At 110,000/s it rises every two or three seconds. We did not trace why.
   The first second is often the worst, after a warm-up of 1 s. It had 111 ms in the run that missed at 110,000/s.
3. **A warm commit is hardly cheaper by datagram.** It takes about a tenth less CPU than 0.5's at 150,000/s, the same at 130,000/s, and a tenth more at 110,000/s. Those pairs differ in their VM or their disk.
   We did not run `--tls-only`, so the shares of the datagrams and of the new rounds are unknown.

## A fleet at 20,000/s

On VM D, on the disk:

| Build | p50, ms | p99, ms | The worst call, ms | Server µs | Stolen |
|---|--:|--:|--:|--:|--:|
| 0.6 | 4.08; 4.12; 4.01 | 7.7; 7.8; 7.5 | 222; 208; 207 | 343; 344; 346 | 0.7; 0.3; 0.3 |
| 0.5 | 5.64; 5.16; 5.18 | 10.6; 9.5; 9.6 | 23; 22; 23 | 299; 304; 300 | 3.9; 0.4; 0.3 |

**The worst call is nine times as slow as in 0.5.** It took over 200 ms in every run of `ledgerlock.sh RATE --fleet` with 0.6. A datagram that had to be sent again would explain that, but we did not count them.

## Cold commits

On VM C, 12,000 isolated clients saturated 3 server cores for 5 s, with `--cold`. Valkey had three gateways and one primary. At most 0.1 core-seconds were stolen.

| System | A second | Server µs | Requests for a commit |
|---|--:|--:|--:|
| 0.6 | 39,972; 34,350; 32,356 | 69; 80; 85 | 2 |
| Valkey | 9,498; 9,860; 8,647 | 313; 302; 345 | 1, after the handshakes |

That is 4.2, 3.5 and 3.7 times the peer, where the goal is five.

## The storms

These ran on VM C, but for 0.6's third runs, which were on D. Every run that ended kept every promise. In the storms themselves, 100.0% of 0.6's answers came by datagram.

| `faults.sh partition-storm --duration 24s` | After the heal: p50, s | p99, s | The others' worst second, p99, ms | Nodes' core-seconds | Stolen |
|---|--:|--:|--:|--:|--:|
| 0.6 | 0.81; 1.01; 0.70 | 1.62; 1.97; 1.41 | 24; 49; 23 | 38; 37; 38 | 0.8; 97; 2.2 |
| 0.5 | 2.34; 2.44; 2.60 | 2.68; 3.23; 3.21 | 104; 70; 81 | 42; 46; 41 | 8.2; 24; 26 |

The others now stay under 50 ms. The victims missed 1.5 s in two runs.

`SERVER_CPUS=0-1 LOAD_CPUS=2-31 faults.sh fleet-return --clients 30000 --duration 8s --rate 500` has a site down, and no dead connections:

| Build | 99% were back after, s | A second, for each core | Nodes' core-seconds | The slowest `status`, s | With no fault: p50, ms | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| 0.6 | 1.42; 1.74; 1.27 | 10,460; 8,520; 11,710 | 2.5; 2.9; 2.2 | 0.45; 0.37; 0.35 | 19; 22; 18 | 0.3; 4.4; 0.2 |
| 0.5, one run | 19.0 | 780 | 33 | 1.75 | 3.9 | 0.5 |

Our limit of 75 s ended 0.5's two other runs before they had printed their figures.
**Before the fault, 0.6's median was five times 0.5's,** at 500 calls a second on those two cores. We did not trace it. These are mostly each client's first calls, and the new rule for rounds may also wait longer on so few cores.

## Not measured again

`watchers-return`, rollouts with approvals, `grow.sh`, `hosts.sh`, the quiet fleet, and the rate over a few connections.
