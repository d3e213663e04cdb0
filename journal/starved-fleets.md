# Starved fleets

**On starved nodes a fleet with tickets collapsed for good, by the handshakes with which its clients tested whether UDP had stopped. Such dials now stand by, which ends that after 12 to 35 s. But datagrams still fail there where TLS passes.**

## The problem

`SERVER_CPUS=0-2 LOAD_CPUS=0-2 benchmarks/faults.sh rotation-storm --clients 30000 --rate 12000` [commits a hundredth](bugs/starved-nodes-leave-callers-in-doubt.md) of what it does with `--tls-only`. Each node gets a fifth of a core.
We added counters to both sides. Up to ten runs shared a VM of 32 cores, each on its own cores and network namespace. Every figure is one run, and the VMs differed, so compare only within a table.
A long `--duration` keeps the emergency rotations out of the time that we watched.

## The counts

| Each second, in all | 0 to 2 s | 2 to 4 s | 4 to 8 s | 8 to 12 s | 16 to 24 s |
|---|--:|--:|--:|--:|--:|
| Pings for `NewID` | 7,159 | 8,146 | 334 | 78 | 61 |
| Probes of a client's own node | 3,577 | 9,924 | 2,235 | 980 | 1,269 |
| Probes from a new socket | 721 | 4,097 | 7,364 | 4,693 | 2,761 |
| Copies | 563 | 1,335 | 1,356 | 1,233 | 999 |
| Handshakes begun, and completed | 26; 100 | 129; 104 | 1,011; 178 | 1,384; 246 | 503; 363 |
| A datagram's wait in the node's socket, ms | 157 | 1,000 | 2,985 | 7,042 | 10,218 |
| A pong's time from its node to its reader, ms | 215 | 758 | 1,333 | 2,410 | 2,080 |
| Calls that nodes served, pings aside | 1,043 | 743 | 449 | 434 | 351 |
| The same with `--tls-only` | 2,374 | 1,644 | 4,311 | 5,155 | 4,237 |
| The same if silence never causes a dial | 1,053 | 634 | 1,277 | 7,679 | |
| The same if nobody probes for 8 s | 1,239 | 774 | 8,165 | 4,253 | |

From 6 to 14 s, handshakes took 56% of the nodes' time, and the loops 28%. Over TLS that was 1% and 54%. Dials took 29% of the load's time, and opening sockets for probes 11%.

## The causes

1. **Pings start it.** A client without a connection pings for each `NewID`, and probes after 200 ms. Four calls in five at a node were pings, and those bypass its window. So its socket falls behind.
2. **Handshakes keep it going.** After 700 ms every client dials. An overloaded node still admits 75 handshakes a second for each slot. That is a few percent of a core, but half of a starved node. So the socket stays 10 s behind, and a pong that asks for patience comes too late.
3. **An emergency rotation drops every ticket,** as it must, so each client needs a handshake. Clients over TLS keep their connections, and pay nothing. One server core completed 600 handshakes a second, so each of this scenario's three emergencies asks for 50 core-seconds of the nodes. No change to the timers helps with that.

| Starved alone | What happened |
|---|---|
| The nodes, on one core | No collapse. In one run, commits stayed under 500/s for 8 s, where TLS took 4 s. In another, datagrams did better than TLS. After the emergencies they fell to 113/s, against 7,974. |
| The load, on two cores | No collapse, and no dark path before the emergencies. After them, 150 commits/s against 3,900. |

## What we tried

- **Standing by.** A dial from a dark path says so in its ALPN list. While a node reads datagrams over 400 ms late, it lets in five of those a second, and sends the rest signs of life. Other clients' dials are not held.
- **Heeding the signs.** A dark path sends no probe while its dial gets them, and counts the wait as congestion.

| Calls served each second, until | 8 s | 16 s | 24 s | 32 s | 40 s | 48 s | 56 s | Commits in all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 641 | 257 | 218 | 186 | 199 | 165 | 382 | 1,200 |
| `--tls-only` | 2,273 | 4,033 | 2,326 | 2,858 | 3,823 | 3,422 | 4,020 | 19,300 |
| Only heeding the signs | 738 | 300 | 217 | 84 | 241 | 360 | 521 | 1,700 |
| **Both, which we kept and call the patch** | 544 | 212 | 94 | 850 | 2,661 | 3,155 | 3,675 | 4,500 |
| **Both, again** | 574 | 1,200 | 3,460 | 2,821 | 3,084 | 3,502 | 4,466 | 3,200 |
| Both, and dropping unopened what has waited for 1 s | 958 | 628 | 754 | 671 | 1,410 | 2,219 | 3,265 | 6,000 |

The last column counts the replies to commits that clients took. Most calls are those of callers in doubt, on both transports. With the patch the dials end altogether, and the socket's wait falls to 100 ms.

| Other tries | Result |
|---|---|
| Only standing by | The socket's wait was down to 1.4 s after 40 s. With the signs heeded, it was at 0.4 s after 32. |
| A turn takes 512 datagrams, and not 4,096 | Peers are heard sooner, and commits went from 2 to 160 a second. But the socket never caught up, even with the patch. |
| A client looks into its socket before it probes | No gain. It found something about 200 times a second. |
| A node names the socket's wait in its replies, and tells each call that it queues | No gain. The word comes through the same queue. |
| A client's timers grow with its own lateness | No gain |

## Whole runs with the patch

These have 30,000 clients and 12,000 calls a second, on three shared cores, and no counters. We stopped each 100 s after its start.

| | With the patch | `--tls-only` |
|---|---|---|
| `rotation-storm` | In both runs the admin's four rotations ended, each within 8 s. The audit was still going on, so there is no result. | Passed, with 89,144 versions |
| `intent-storm`, which has no emergency | **Failed:** callers were in doubt for over 30 s, and the slowest for 52. It had 65,781 versions. We did not run it without the patch. | Passed, with 112,643 |

With cores of their own, 15,000 appliances of `fleet-return` were back in 3.7 s with no handshake. `partition-storm` was still in its cut when we stopped it.

## A lossy link

The patch also ends [this stall](bugs/lossy-link-is-taken-for-a-full-network.md). A probe after a silence says so. At first only a dark path's did. A loop that gets 32 of those in a second says so in its pongs for 30 s, and only such a pong counts as a glimpse.
In [the model of a full network](a-crowd-on-a-full-network.md), service came back after 16 to 24 s with the old rule, in both runs. With the whole patch it was as soon, and 156,000 packets were dropped against 521,000. One earlier run with only the new rule took 40 s, on another VM.
In a large fleet, enough lossy clients would still pass for a crowd.

## A deep queue

That model with a queue of 200,000 packets reproduces [the collapse of 900,000](return-of-a-million.md#where-the-time-went) with 10,000 appliances. The queue grew to 136,000 packets, or 11 s, and stayed there. The patch does not end that, but [a later change does](deep-queues.md).
With it, and with a late pong counted for up to 10 s in place of 2, the queue still reached 124,000. Clients made 3,000 probes and 900 dials a second before, and about half as many then. Replies with forgotten tags came at 1,700 a second. We did not try counting those.

## What a stranger gains

Anyone can offer the mark of such a dial, and it earns only a longer wait. But we found three ways in which a peer without a certificate could have held up others, all by reading.

| In the first version | Now |
|---|---|
| Any datagram that was read late made dials stand by. So a flood of junk could crowd out a fleet's datagrams, and hold its handshakes back too. | Only an authentic one counts. |
| A socket that the node had closed, to make room, still took its turn. That was so in the ordinary line too. | It counts as hung up. |
| A dial stood by without a limit, and kept its memory. | It ends with the handshake's deadline. |

While a node does read authentic datagrams late, a stranger's marked dials can still take the five turns of each second. That delays only clients for which UDP has really stopped.
The word `after_silence` needs a ticket. One client can send enough of them to pass for a crowd, which only brings back the old stall on others' lossy links.

No test shows that a real client marks its dial. Only the runs above do. We have not tried real lossy links since.

## What is left

- The first 12 to 35 s. A `NewID` without a ping would remove a third of the first datagrams, but [needs another guard against a new floor](bugs/write-just-after-a-loss-stays-unknown.md).
- A node that calls itself slow holds no dial back.
- An emergency rotation at full load needs cores for a handshake from every client.

## The model of a full network

Run it in a network namespace of its own (`unshare -n`), with both commands built into `bin/`. The arguments `12000 200000 10000 82` show the collapse.

```sh
# model.sh PACKETS QUEUE APPLIANCES BACK, in its own network namespace
S=$PWD/benchmarks/scale d=/dev/shm/drill-$$; mkdir -p $d/mem $d/fleet; cp bin/ledgerlock{,-faults} $d; LEAD=50
export LEDGERLOCK_MEMORY_DIR=$d/mem
ip link set lo up mtu 1500
{ for i in 1 2 3; do echo server 127.0.0.$i z$i; done; echo admin 127.0.0.9; echo fleet 127.0.0.10; } >$d/machines
NODES=1 ANCHORS=3 PARTS=4 PORT=4500 $S/layout.sh $d/machines >$d/h
$S/drill.sh prepare $d $d/h $3 100 'development = true' >/dev/null 2>&1; $S/drill.sh outage $d z3 >/dev/null
sed -i "s/^5s/1s/;s/^15s/3s/;s/^25s/6s/;s/^28s/7s/;s/^42s/15s/;s/^46s/17s/;s/^50s/22s/;s/230s/$4s/;s/290s/$(($4+3))s/" $d/steps
start=$(date -u -d "+$LEAD sec" +%FT%TZ)
{ sleep $((LEAD+19)); tc qdisc add dev lo root handle 1: tbf rate $(($1*48/100))mbit mpu 60000 burst 3m limit 100m; tc qdisc add dev lo parent 1:1 pfifo limit $2
  echo -n "backlog each 5 s:"; for i in $(seq $((($4-19)/5))); do sleep 5; echo -n " $(tc -s qdisc | grep -m1 backlog | awk '{print $3}')"; done; echo;  tc -s qdisc | grep Sent | tail -1; tc qdisc del dev lo root; } &
for i in 1 2 3; do $S/drill.sh play $d $start 127.0.0.$i $d/work $d/out >/dev/null 2>&1 & done
$S/drill.sh play $d $start 127.0.0.9 $d/work $d/out >/dev/null 2>&1 & a=$!
$S/drill.sh play $d $start 127.0.0.10 $d/fleet $d/out >/dev/null 2>&1; wait $a
$S/drill.sh report $d $start $d/out/*.digest 2>&1 | grep -A12 power-on | grep -i 'head\|watch\|status\|error\|promise\|for each'
echo finished
```
