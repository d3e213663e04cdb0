# The figures of 0.6

**A fleet's highest rate is 1.1 times that of Valkey, and of 0.5.** The goal was twice Valkey's. Cold commits and storms gained much more, and watchers lost a little. An overload at the full rate misses its goal clearly.
This has every run behind [the performance page](../docs/performance.md). No run was repeated or left out, but for short first ones on a VM, which warmed it or tried the scripts.

## Method

0.6 is `152375f3`, 0.5 is `78c07d8e`, and Valkey is `valkey-gateway-fleet`. Each made its own load, by [the usual method](../benchmarks/README.md#method), with `--keep`.
Each section ran on one fresh VM with 32 AMD EPYC cores, half of whose memory was touched first. "Stolen" is the core-seconds that the host held back in a run, with its set-up.
Every run that ended checked its heads, and no answer was wrong. Outside the overloads, no call of `ledgerlock.sh` or `peer` was closed, unknown or failed.

## The highest rate

The commands are `PARTS=10 ledgerlock.sh RATE --fleet` and `peer --parts 10 valkey-gateway-fleet RATE`, at loopback's MTU. The three systems took turns, on the disk and on tmpfs alternately, with no other pause until the last few runs.
A script chose each rate: up by 10,000/s in the first three turns, and then the highest below every miss, until that had held three times. All of 0.6's answers came by datagram.

| Data | System | Offered | p50, ms | p99, ms | The worst call, ms | Server µs | Stolen |
|---|---|--:|--:|--:|--:|--:|--:|
| Disk | 0.6 | **110,000** | 13.7; 13.6; 17.7 | 26.6; 33.6; 36.5 | 83; 98; 83 | 77; 77; 75 | 0.5; 0.4; 8.2 |
| | | 120,000 | 16.1 | 107 | 222 | 71 | 0.3 |
| | 0.5 | **100,000** | 16.9; 16.6; 16.7 | 31.0; 31.3; 31.2 | 79; 81; 69 | 78; 76; 77 | 0.5; 0.2; 0.2 |
| | | 110,000 | 18.9; 24.9 | 38.2; 93 | 102; 176 | 75; 78 | 0.8; 15 |
| | | 120,000 | 20.6 | 399 | 527 | 73 | 0.3 |
| | Valkey | **100,000** | 16.9; 15.7; 15.5 | 33.3; 33.2; 28.9 | 61; 83; 53 | 91; 88; 90 | 1.7; 0.6; 0.9 |
| | | 110,000 | 19.3; 18.5 | 47.2; 50.1 | 74; 117 | 86; 81 | 1.2; 0.4 |
| | | 120,000 | No report within 90 s | | | | 0.5 |
| tmpfs | 0.6 | **130,000** | 14.5; 15.3; 15.0 | 26.5; 31.4; 27.8 | 71; 90; 62 | 66; 68; 67 | 0.2; 0.3; 0.3 |
| | | 140,000 | 15.8; 15.2; 25.1 | 39.6; 36.8; 70.5 | 93; 84; 160 | 67; 65; 70 | 0.5; 0.5; 104 |
| | | 150,000 | 18.4 | 53.5 | 178 | 67 | 2.2 |
| | 0.5 | **120,000** | 17.4; 17.5; 18.0 | 36.9; 40.4; 42.8 | 79; 84; 109 | 71; 70; 70 | 0.2; 0.2; 0.5 |
| | | 130,000 | 19.4 | 54.6 | 247 | 68 | 0.2 |
| | Valkey | 110,000 | 4.8 | 47.3 | 117 | 90 | 1.0 |
| | | **120,000** | 6.1; 8.5; 5.8 | 44.0; 41.5; 34.5 | 90; 100; 114 | 85; 82; 84 | 0.6; 6.4; 0.5 |
| | | 130,000 | 6.7 | 52.2 | 112 | 81 | 0.5 |

The steps are as large as the differences. On the disk, Valkey missed 110,000/s by 0.1 ms, and 0.5 missed it while the host took some time. On tmpfs, 0.6 missed 140,000/s only while starved, just after the run of Valkey that we had to end.
So **on the disk the three are about level, and on tmpfs 0.6 leads by a tenth or a sixth.** Valkey's median there is under half of ours. Both of Ledgerlock's misses at 120,000/s on the disk came mostly in their last second, as when its burst ends.
[The 1.3 to 1.4 times](socket-to-log.md#beside-valkey) of an earlier build did not repeat: there Valkey had missed even 110,000/s.

## Storms, cold commits and overloads

These ran at an MTU of 1,500, in turns. Time allowed only two turns of some. Every scenario kept every promise.

| `faults.sh partition-storm --duration 24s` | After the heal: p50, s | p99, s | The slowest, s | The others' worst second, p99, ms | With no fault: p50 / p99, ms | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| 0.6, with 100.0% by datagram | 1.02; 1.04; 1.25 | 2.01; 2.17; 2.82 | **8.1**; 2.4; **12.4** | 33; 28; 38 | 20 / 52; 13 / 33; 18 / 51 | 43; 12; 52 |
| 0.5 | 2.38; 2.72; 3.01 | 2.70; 2.98; 4.06 | 2.7; 3.0; 4.1 | 188; 107; 95 | 11 / 19; 12 / 21; 13 / 23 | 0.8; 4.3; 43 |

**An earlier build had 1.4 to 2.0 s, and 0.5's slowest callers were far quicker than ours in two runs.** Clients now [double their waits behind a deep queue](deep-queues.md), which a starved load may look like. We did not trace it.
Before the fault, too, 0.6 was slower than 0.5 in each turn. The load took 107 core-seconds in each storm, and the nodes 38. [On 500 machines](../docs/scale.md) the same code met the goal, once.

| `SERVER_CPUS=0-3 LOAD_CPUS=4-31 faults.sh watchers-return` | First | Second |
|---|--:|--:|
| Of 48,000, half, 99% and all had their heads and verdicts after, s | 1.67, 2.91, 3.20 | 1.39, 2.55, 2.88 |
| A second, for each core | 4,085 | 4,667 |
| By datagram | 99.5% | 99.4% |
| Core-seconds of the nodes, and of the load | 11.3, 51 | 10.1, 47 |
| The last watch was back after, s | 77 | 74 |
| The slowest `status`, s | 1.26 | 1.19 |
| Other commits' p99, ms | 57 | 57 |
| Stolen | 19 | 26 |

The nodes' four cores were about nine tenths busy, so this time they were the bound. 0.5 lacks the scenario.

Cold commits had 12,000 isolated clients, with 2,048 calls in flight, on 3 server cores for 6 s. Valkey had one primary and three gateways, and 0.5 had 0.6's load. At most 0.2 core-seconds were stolen.

| System | A second | Server µs |
|---|--:|--:|
| 0.6, with 100% by datagram | 38,523; 38,651; 43,217 | 72; 74; 67 |
| Valkey. The third pair ran on the next section's VM. | 9,782; 9,331; 9,772 | 305; 320; 305 |
| 0.5 | 3,263; 3,212 | 839; 874 |

The overload is [the earlier command](socket-to-log.md#an-overload), for 18 s, with 120,000/s from the ninth second to the thirteenth. The peak is the best of the steps before that. 99.6% of the answers or more came by datagram.

| Objects for each client | Started a second | The peak | Commits in each second, in thousands | Share of the peak | p99 in the seconds after, ms | Stolen |
|--:|--:|--:|---|--:|---|--:|
| 5 | 120,000 | 45,000 | 30.7; 33.5; 35.8; 17.7; 22.3 | **62%** | 1,049; 500; 24 | 1.3 |
| 5 | 120,000 | 54,400 | 25.9; 20.7; 27.3; 25.5; 31.8 | **48%** | 1,044; 762; 21 | 0.6 |
| 5, with `1edf06df` on another VM | 120,000 | 15,700 | 7.3; 0.6; 0.1; 0; 2.7 | **14%** | 1,044; 1,049; 618; 61; 62 | 501 |
| 1 | 100,000 | 46,200 | 37.1; 43.1; 50.6; 54.8; 53.2 | 103% | 1,049; 214; 14 | 20 |

**The earlier 117% flattered us.** It had one object for each client, so no more than 60,000 calls could wait. With five, the nodes get the whole rate, and their useful work halves. We did not trace where the time goes.

Another VM ran that overload in three turns, with four nodes, five objects for each client, and steps of 32,000, 40,000, 48,000 and 56,000/s. At most 1.2 core-seconds were stolen.

| System | The peak | Commits a second in the overload | Share of the peak | Calls that ended as unknown | p99 in the second and third second after, ms |
|---|--:|--:|--:|--:|--:|
| 0.6, with 99.9% by datagram | 41,300; 42,800; 43,000 | 33,300; 23,400; 28,000 | 81; 55; 65% | 22,050; 33,974; 26,225 | 342, 32; 610, 34; 700, 35 |
| 0.6, with `--tls-only` | 33,500; 30,100; 29,100 | 24,600; 15,700; 19,200 | 73; 52; 66% | 2,789; 6,099; 9,176 | 241, 31; 174, 31; 259, 32 |
| 0.5 | 37,600; 34,900; 33,800 | 25,300; 29,500; 23,400 | 67; 85; 69% | 3,181; 5,878; 5,179 | 350, 26; 206, 16; 1,032, 23 |

**Datagrams commit more than TLS in each turn, and keep the same share of their peak, but leave three to eight times as many calls in doubt.** Their tail also returns a little later. Over TLS, 0.6 commits a quarter less than 0.5.
No step had a p99 under 50 ms, and the last ones were overloads already, so these peaks may be low, and the shares high.

## Usual loads, failovers, growth and restores

These took turns on one VM's disk. Under 3 core-seconds were stolen from each run.

| Load | System | p50, ms | p99, ms | The worst call, ms | Server µs |
|---|---|--:|--:|--:|--:|
| A fleet at 20,000/s | 0.6 | 4.09; 4.17; 4.02 | 8.2; 8.4; 7.7 | 31; 30; 40 | 355; 361; 355 |
| | 0.5 | 5.23; 5.28; 5.16 | 10.0; 9.8; 9.5 | 23; 20; 22 | 299; 294; 291 |
| | Valkey | 5.23; 4.89; 6.10 | 47; 44; 47 | 61; 61; 73 | 228; 224; 247 |
| 24 nodes and 96 shards | 0.6 | 15.0; 14.7; 16.0 | 30.9; 29.7; 33.7 | 59; 60; 69 | 356; 337; 381 |
| | 0.5 | 16.8; 16.5; 18.3 | 32.1; 31.6; 36.3 | 76; 67; 80 | 335; 335; 363 |
| `PARTS=10 failover.sh kill 100000 --fleet` | 0.6 | 15.9; 15.6; 13.5 | 49; 51; 38 | 519; 530; 457 | |
| The same with `pause` | 0.6 | 14.2; 13.9; 13.9 | 430; 429; 430 | **1,036**; 983; 916 | 82; 82; 82 |
| Three sites, for 6 s with 10,000 objects, from the leader's | 0.6 | 15.6; 15.2; 16.0 | 20.3; 20.8; 21.8 | 33; 33; 37 | |
| From the second site | 0.6 | 26.2; 25.7; 26.4 | 33.0; 31.0; 32.3 | 45; 43; 45 | |

At 20,000/s, 0.6's p99 is 6 to 9 ms in two seconds of three, and 10 to 17 in the third. 0.5 has no such period, and we did not trace it. A commit there takes a fifth more CPU than in 0.5.
The failovers' rate is nine tenths of the highest that held on a disk, and about two thirds of [an earlier saturation](the-tail.md#a-node-that-fails-under-load). `cut` did not run, since that VM lacked `nft`.

`restore.sh LEDGERLOCK 1000000 fetch` had 1,425 MB in service after 6.5, 7.1 and 7.6 s. That is 219, 200 and 187 MB/s, in 1.04, 1.05 and 1.02 times the live disk.

| `FILL_RATE=40000 WINDOW_S=45 SETTLE_S=15 grow.sh 20000`, with 12 server cores | First | Second |
|---|--:|--:|
| Balanced after, s | 33 | 31 |
| The largest disk over the mean, when the load ended, and 15 s later | 1.06, 1.12 | 1.06, 1.06 |
| The total over what three nodes would hold, at those times | **1.35**, 1.08 | **1.33**, 1.00 |
| p99 of the window, and of its worst second, ms | 41, 114 | 25, 155 |
| Seconds with a p99 over 50 ms | 6 | 1 |

## A million objects

These are single runs of `rollouts -objects 1000000`, on the last overloads' VM, with everything on tmpfs. At most 3.3 core-seconds were stolen. We ended the second after its rollout. Waves and the exporter did not run, for lack of time.

| Flags | Seconds, and the peak in MB |
|---|---|
| `-reports=false -brief` | Creating 21.6, 375; `audit` 15.6, 301; `rollout --from` 41.1, 420; a revert 39.2, 447 |
| `-approved -kinds 1000 -brief` | Creating 20.6, 405; `approve new` 41.4, 354; `sign` 27.9, 316; `pack` 15.3, 373; `rollout --from` **70.6**, 429 |

## Before the final code

These ran on two more VMs, with `80c26693` or a commit just after it (A), and with `1edf06df` (B). Runs lasted 4 to 8 s. Under 2 core-seconds were stolen, unless a row says otherwise.

| Work | VM | 0.6 | 0.5 |
|---|---|---|---|
| A few connections at 190,000/s, on tmpfs | A | p50 8.6 ms, p99 26, 49 µs, 3,583 MiB | 12.0, 29, 39 µs, 2,328 MiB |
| Their saturation | B | 240,500 (35 stolen); 285,800; 288,700, at 43; 39; 39 µs | 282,900; 291,600; 299,700, at 37; 36; 36 µs |
| Head reads, offered 400,000/s | A, with 4,096 in flight | 316,500/s | 322,600/s |
| | B | 309,100; 311,100; 308,100 | 317,900; 317,400; 321,800 |
| 60,000 watchers: the median and the worst of four rounds, ms | A | 298, 482 (17 stolen) | 248, 392 (7 stolen) |
| | B | 327, 427; 370, **710**; 273, 453 | 251, 369; 276, 381; 266, 359 |
| The nodes' µs for a delivery | B | 112; 115; 113 | 97; 95; 97 |
| `--heavy-tail` at 20,000/s: the small commits' p99 | A | 10.5 ms, at 360 µs | 15.2 ms, at 273 µs |
| 24 nodes and 96 shards | A | p50 14.9 ms, p99 30.8, 355 µs | 17.3, 35.0, 348 µs |
| Three sites: commits' p50 and p99, from the leader's and from another | A | 16.0, 24.2; 26.7, 35.7 ms | |
| An idle `Session.Commit` of 100 B and of 1 MiB, p50 | A; B | 2.34, 11.1; 2.49, 14.8 ms | 2.54, 13.4 ms |
| `ledgerlock commit` of those | A | 28, 48 ms | 27, 55 ms |
| The others' p99 beside 12 floods of 2 s | A | 6.6 to 24.7 ms | |
| 256 idle shards, both builds at once on separate cores | A | 0.24 cores | 0.24 |
| 96 distant shards, both at once: `list`, a rollout of one, of all, `audit`, a backup | A | 0.58, 1.82, 2.08, 1.17, 7.6 s | 0.58, 1.68, 1.95, 1.16, 7.6 s |
| Four edits on an agent's link | A | 2,765 to 2,928 B | |
| A million names: `enroll`, `revoke`, `record check`, `clients`, `keys ca rotate` | B | 0.04 to 0.19, 0.04 to 0.06, 0.17, 8.2, 51 s | |

**A delivery to a watcher costs 17% more than in 0.5.** We did not trace that. Reads miss their goal in both builds, with under 8 of the servers' 12 cores busy, and 15 of the load's 20.
The higher CPU and memory below the peak were chosen: [rounds](one-rule-for-rounds.md) spend idle cores, and a busy node gets [room for its garbage](the-tail-at-the-peak.md).

**A wrong guess:** an idle agent seemed to have grown from 15 to 40 MiB. That was [a binary that the linker had just written](agent.md). On a busy machine, a copy of it idled at 18,576 and 21,300 KiB, with a peak of 35,668, and 0.5 at 15,152 and 17,100, with 31,764.

### The new features

This is `features.sh` on VM B, in milliseconds. Each command's start takes about 16, and the gateway's rows include `curl`'s. It has no calls for bundles or labels, so it carried the approved bytes.

| Step | Two files, 1 KiB | 990 files, 950 kB | One file, 960 kB |
|---|---|---|---|
| `commit DIR` | 28; 27; 25 | 74; 61; 54 | 44; 53; 46 |
| `get --unpack` | 26; 27; 23 | 89; 72; 86 | 32; 43; 30 |
| `commit`, until the agent's hook | 43; 51; 52 | 536; 1,283; 1,733 | 76; 96; 95 |
| `approve new` | 17; 20; 18 | 40; 42; 37 | 23; 24; 23 |
| `approve sign`, to review | 30; 36; 29 | 103; 130; 142 | 71; 102; 94 |
| `approve sign --confirm` | 24; 25; 23 | 24; 32; 24 | 23; 26; 22 |
| `approve pack` | 17; 20; 19 | 27; 24; 22 | 22; 22; 22 |
| `commit` of that, until the hook | 42; 48; 54 | 587; **3,072**; 2,000 | 93; 94; 95 |
| The gateway's `PUT` | 20; 13; 16 | 36; 40; 33 | 41; 36; 31 |
| The gateway's `GET` | 17; 10; 12 | 27; 22; 21 | 23; 22; 21 |

An agent's time follows the number of files, and is longer once it has a directory to replace. On a busy machine, the review of 500,000 lines of one random digit each took 0.6 s.
With one name, `token create --replace` took 59 to 68 ms, the replacing `join` 46 to 50, `label` 45 to 51, and `record check` 26 to 28. In the library, `Label` took 28 ms, `Labels` 1.6 and `CreateToken` 30.
