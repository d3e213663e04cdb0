# The figures before 0.6 was finished

This was the performance page until [0.6's final code was measured](figures-of-0.6.md). Where it says 0.6, it means an earlier build.

‡ marks [figures of 0.6](figures-after-datagrams.md). Unless they name a release, the rest are [of 0.4](figures-of-0.4.md), where † marks a build before its final code. A list has one figure for each run. Take a single run as a hint.
[benchmarks/README.md](../benchmarks/README.md#method) has the method, and the commands below run in that directory.

The machine is a VM with 32 AMD EPYC cores and one ext4 disk for all servers. Servers share 12 cores, and the load has the other 20.
It runs nothing else, unless a figure is marked "busy". Its host has other tenants, and such machines differ by a third, so compare only figures that were measured in turns. "Starved" means that the host held back 0.6 to 6 cores on average.

A commit has 1 KiB of contents, and goes through the public library, with TLS, sealing, an intent, three synced replicas, anchors and a verified proof. Every answer is checked.
The load keeps its intents on tmpfs, and drives many clients from few threads. A **fleet** is 60,000 clients, each with its own identity and connection, on four nodes.

## Goals and figures

| Work | Command | Goal | Measured |
|---|---|---|---|
| A fleet's highest rate with p99 under 50 ms | `./ledgerlock.sh RATE --fleet` | 130,000/s at 65 µs of server CPU, and twice [the best peer](#the-peers) | **Missed.** At 110,000/s, p99 was 30, 28 and 52 ms. On tmpfs it held 150,000/s, at 62 µs. ‡ [Another VM](socket-to-log.md#beside-valkey) gave about 1.3 times Valkey. |
| A fleet at 20,000/s | `./ledgerlock.sh 20000 --fleet` | p50 ≤ 5 ms; p99 ≤ 10 ms | [Once in 0.6](socket-to-log.md), p50 4.4 ms; p99 9.5; the worst call 30 |
| A quiet fleet, at 200/s | `./ledgerlock.sh 200 --fleet --isolated --warmup 15s` | p99 < 50 ms | [In 0.5](figures-of-0.5.md), 5.6, 5.7 and 4.5 ms |
| The highest rate over a few connections, for 15 s | `./run.sh --systems ledgerlock@RATE,valkey@RATE` | 200,000/s, and never behind Valkey | **Missed.** Offered 200,000/s, it made 191,000/s, with p99 1.2 s. Beside Valkey, p99 was 1.4 to 3.3 s, against 50 ms to 3.2 s (starved †). |
| The same for 60 s, with text | The same, with `--text --duration 60s` | 130,000/s | It kept the rate, with p99 135, 116 and 182 ms (starved). **Missed.** † |
| A node is killed, paused or cut off for 3 s, at 70% of the peak | `./failover.sh FAULT RATE --fleet` | Every verdict within 1 s | A fleet on a real disk, with four nodes at 107,000/s: 0.66 s killed (starved), 0.67 s cut off, and 0.90 s paused. **Missed** in a starved pause: 2.0 s. A planned stop at 40,000/s: 41 ms. [One run each](the-tail.md#a-node-that-fails-under-load). |
| 24 nodes and 12,000 clients, at 20,000/s | `NODES=24 SHARDS=96 CLIENTS=12000 ./ledgerlock.sh 20000 --fleet` | p99 ≤ 30 ms, at 400 µs; 350 µs with 24 shards | In 0.6, p99 27.8, 30.7 and 31.2 ms, which is **missed**, at 356 to 386 µs. With 24 shards, 0.4 had 24.9 ms at 252 µs. |
| One changed line reaches an agent, in a file of 16 KiB to 1 MiB, with `--compress` | `./agent-link.sh 16384 131072 1048576` | ≤ 4 kB on its link | 2.5 to 3.4 kB † |
| Three nodes grow to nine, at 20,000/s | `./grow.sh 20000` | Disks within 1.3 times; p99 < 50 ms | [Once in 0.6](the-tail-at-the-peak.md), 1.06 times; 24 ms |
| 12,000 of a fleet's clients are in doubt | `./faults.sh partition-storm` | p99 ≤ 1.5 s after the heal; the others < 50 ms in every second | **Missed.** 1.6, 2.0 (starved) and 1.4 s; the others 24, 49 and 23 ms ‡ |
| A whole fleet returns at once | `./faults.sh fleet-return` | 5,000 appliances a second for each server core | 8,500 to 11,700 on two cores. ‡ [Beside dead connections](storms-by-datagram.md), once in 0.6, 4,290, which is **missed**. In another run, watches were back in 48 s. |
| A cold commit | `./ledgerlock.sh 0 --fleet --isolated --cold` | ≤ 100 µs; five times the best peer | [In 0.6](socket-to-log.md#cold-commits), 70 and 75 µs; 4.2 and 3.9 times, which is **missed** |
| A fleet offers twice the peak | [An overload](../benchmarks/README.md#overloads), with `--isolated` | ≥ 90% of the peak; p99 < 50 ms within 2 s of the end | [Once in 0.6](socket-to-log.md#an-overload), on four cores, callers that give up after 1 s got 117%. **Missed:** p99 was back in the third second. |
| Keys rotate under a fleet's 20,000/s | `./faults.sh rotation-storm` | Scheduled rotations close no commit | None closed, with p99 32 ms, or 63 ms in the worst second |
| Keys rotate under load, with everything on five cores | The same, with `SERVER_CPUS=0-4 LOAD_CPUS=0-4` | No call waits for 30 s | The slowest calls took 26, 29 and 26 s. Beside other work, it [can miss](../docs/known-issues.md). |
| Three sites, 8 to 12 ms apart, at 2,000/s | `./sites.sh 10ms,12ms,8ms 2000` | p99 < 50 ms; from the leader's site, two round trips for a commit and one for a read | In runs of 5 s on 7.3 cores, p99 19 to 25 ms from the leader's site, and 31 to 43 ms from the others. A commit and a read take one round trip each. The servers were not pinned. † |
| Enrolling or revoking one of a million names | `./names.sh LEDGERLOCK` | ≤ 0.5 s | [0.05 to 0.2 s](access-log.md#a-million-names) (busy) † |
| A rollout, revert or audit of a million objects | [Below](#rollouts) | ≤ 60 s, in ≤ 500 MB | **Missed**, except by audits. Waves, with 900,000 agents that report, took 83 and 85 s, † and now make more calls. |
| 96 shards, from 60 ms away | `./distant-shards.sh LEDGERLOCK` | `list` ≤ 1 s; a rollout of one object ≤ 3 s | 0.56 to 0.60 s; 1.13 to 1.19 s (busy) † |
| 256 idle shards on three nodes | `./idle.sh 256` | ≤ 0.4 cores | 0.21 to 0.28 cores (busy) † |
| `keys root use` after five years of rotations | `go run ./keyyears` | ≤ 30 s | 0.3 s with three shards, and 13 to 23 s with 256 (busy). A shard's keys take 402 B if it is idle, and 27 MB if it always commits. † |
| Look-ups of old IDs among 14 million, at 500/s | `go run ./lookups -ledgerlock LEDGERLOCK -dir DIR -nodes 1 -verdicts 10000000 -lookups 500` | p99 < 100 ms, and < 50 ms for commits | On one node with three cores (busy): 67, 60 and 125 ms, which is **missed**; 17, 21 and 40 ms for commits † |
| A backup and a restore | `./backup.sh LEDGERLOCK 3 300000` | 300 MB/s | A backup takes 290 MB/s, which is **missed**, and a restore 544. With 256 shards (†), 113 to 131 and 960 to 970. |
| One commit on an idle cluster, with the client's fsync | `go run ./calls` | About 3 ms | A median of 2.5 ms, or 13 ms with 1 MiB (starved) † |
| Small commits beside large ones, at 20,000/s | `./ledgerlock.sh 20000 --heavy-tail` | p99 < 50 ms | 14 ms, for 8 s |
| Commits beside one client's flood | `go run ./flood` | p99 < 50 ms | 9 to 37 ms in 11 cases, and 110 ms in one, which is **missed** (busy, on tmpfs) † |
| Verified head reads | `./ledgerlock.sh - --read-rate 400000` | 400,000/s, with p99 < 50 ms | p99 24 ms |
| One commit reaches 60,000 watchers | `go run ./watchers -watchers 60000 -rounds 6 -beside` | ≤ 500 ms | 363 ms in the worst round, with p99 15 ms for other commits (starved) † |
| A node's memory for each connection | `./run.sh --systems fleet` | ≤ 20 KiB | 17 KiB † |
| An idle agent's memory | `./agent-memory.sh` | ≤ 25 MB | 14 MB, or 17 MB with a file of 1 MiB (busy). Its peak of 29 to 31 MB is a **miss**. |
| An idle agent's link | `IDLE=1200 ./agent-link.sh 16384` | 0.1 MB a day | 0.09 MB, or 0.36 MB with the packets' headers, scaled from 20 minutes † |
| Joins, beside 1,000 commits/s | `go run ./joins -rate 1000` | 1,000/s, with p99 < 50 ms for commits | 990/s, with 27 and 30 ms † |
| `fleet status` for 60,000 | `go run ./rollouts -objects 60000 -brief` | < 5 s | 1.7 to 2.6 s † |

**The disk bounds the sustained rate.** This one takes new data quickly for 7 to 20 GB, depending on its host, and then at about 470 MB/s, with syncs of up to 200 ms. With all three replicas on it, a commit writes 4.6 to 4.8 kB, or 2.9 to 3.2 kB with text.

## The peers

Each peer served the same fleet, with the same load, durability and cores. [They do less](../benchmarks/README.md#the-peers): none has sealing, proofs or protection against a restored disk.
The command is `./run.sh --systems NAME@RATE`. Runs of 2 s flatter a peer.

**The goal of twice Valkey's rate is missed.** Valkey held 110,000/s again. ‡ The first five rows below ran in three turns, for 15 s a run. The third turn was starved for all but 0.4, so the table has the first two. The last two rows are single runs of 2 s.

| System | Highest rate tried with p99 under 50 ms | The next rate, with its p99 | Server CPU for a commit, µs |
|---|--:|--:|--:|
| `fleet`: Ledgerlock 0.4 | 120,000/s | 130,000/s: 217 and 56 ms | 71 |
| `valkey-gateway-fleet`: Valkey 9.1 behind gateways that we wrote to group its commits | 110,000/s | 120,000/s: 51 and 55 ms | 80 |
| `valkey-fleet`: Valkey alone | 90,000/s | 100,000/s: 48 and 59 ms | 89 |
| Ledgerlock 0.3 | 90,000/s | Not run | 95 |
| `postgres-gateway-fleet`: PostgreSQL 18 behind those gateways | 70,000/s | 100,000/s: 245 ms, on another VM | 122 |
| `nats-fleet` † | | 15,000/s: 62 ms | 480 |
| `etcd-fleet` † | | 10,000/s: 96 ms | 1,030 |

[The journal](peers-as-a-fleet.md) has every setting that was tried.

## Rollouts

`go run ./rollouts -reports=false -brief -objects 1000000` gives these times and peaks of memory, with contents of 1 KiB. It is [one run](looks-for-an-abort.md#a-million-objects) of 0.6, on a starved host. Approved bundles took 75 s.

| `rollout` | `rollout --from` | `rollouts revert` | `audit` |
|--:|--:|--:|--:|
| 31 s, 536 MB | 62 s, 449 MB | 92 s, 455 MB | 19 s, 302 MB |
