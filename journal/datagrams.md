# Calls without connections: the node's side

**A node takes small calls from authenticated UDP datagrams, with a ticket from one TLS handshake. They pass the same loops, budgets and checks as a connection's. Under overload they wait in the loop, behind a window.**

[The client's side](datagrams-in-the-client.md) has its own entry.

## The problem

A fleet's usual commit comes from an appliance that has long been idle. It cost about 1,000 µs of server time and four round trips, nearly all for the handshake. After an outage a fleet came back at 640 appliances a second for each core.
But every request is safe to repeat, so none needs a handshake of its own. A throwaway build measured these ways to make one cold exchange, outside the product:

| | Server, µs | Round trips |
|---|--:|--:|
| A ticket in a datagram | 9 to 10 | 1 |
| A ticket on a new TCP connection | 31 to 34 | 2 |
| Noise NNpsk0; IK | 320 to 420; 670 to 820 | 1 |
| TLS resumed; full | 400 to 430; 610 to 770 | 3 |
| QUIC with 0-RTT; without | 820 to 990; 930 to 1,320 | 1; 2 |

Whatever exchanges keys costs hundreds of µs. In that build datagrams raised the peak by about 40%, but kept only 52 to 74% of it in an overload, where TLS kept 99%.

## The format

| Choice | Other options | Why |
|---|---|---|
| RFC 8915's tickets, used many times | One ticket for each request, as there | Each reply would carry a new one, and each would need a write to the appliance's disk. The price is that an observer can follow a client. |
| Two keys from the TLS exporter, with a random context for each ticket | One export for each connection | An agent's connection may last for months. Its tickets would all have had the same keys, so the newest ticket key would have opened all its past traffic. |
| 1,200 bytes, always | A search for 1,472 | With two keys in the ticket, we estimate that a commit of 1 KiB has over 1,480 bytes. It takes two datagrams either way, so the search would buy little. |
| A wrong date gets a short sealed answer with the time | An undated, fully padded `prepare` | One rule serves all calls, and no request escapes the check for replays. A client with a wrong clock pays one more round trip, once. |
| The tag is in every part | Only in the request | A copy of a call under way is dropped at its first part, before any decoding. |
| A **visit** for each ticket with calls under way | Counts in a table, by a hash of the name | The byte budget, the gate and `access` then see one kind of caller. Visits cost 3.5% of the servers' time. |

## Ticket keys

The control group's state has them, as it has the issuer's key, so no backup does. Deriving them from the root key would have needed no state, but none could ever have been destroyed. The map has only their IDs.
That gives each node the news at no cost, and it lets the shards' fence for revocations cover a dropped key: a node with an old map can open such a ticket, but no shard takes the call.

- **A late copy of "add this key" could have brought a dropped key back.** The change first named the newest key that it followed, and after a drop that was "none" again. It now names the map's version.
- **A new CA first dropped all keys.** But nodes with both CAs run side by side for a while, and would have dropped each other's at every request. Each node now just refuses the keys of another CA.
- **A change of the root key dropped nothing at first.** The code compared the keyring before with the keyring after, and those were one object. A scenario caught that.
- **A restarted node first threw datagrams away until it had the keys.** A call that came just too early then waited 500 ms for its next copy. The port is now left unread for that moment.

## Replays

A filter belongs to 10 s of request dates, not of arrival times. A replay has its original's date, so one look at one word decides.

| Version | Finding |
|---|---|
| 4 MiB, indexed by the nonce | At 100,000 commits a second it took one new datagram in 355 for a replay, which would show in p99. A quiet node held as much memory as a busy one. |
| 64 KiB for the first 2,048 nonces, and then 8 MiB | One in 2,244 |
| A secret key picks the bits, and a name may add 131,072 | A review found that one stolen appliance, even a revoked one, could fill a filter and so stop everyone's datagrams. A key alone does not help, since random nonces fill it too. |

## The review against RFC 8915 and RFC 8085

A review of both sides found two faults, both in the client. Neither could give a wrong verdict.

| Subject | Finding |
|---|---|
| Verdicts | Only a verified proof closes a call. A write counts as sent before its first copy leaves, so any other end is `Unknown`. A replayed `Open` names the fence that it replaces, and so can't take it twice. |
| Keys and nonces | Each ticket and direction has its own key. With 88 random bits, the chance of a repeated nonce passes 2^-32 only after 380 million messages under one ticket. A saved ticket has no counter, so copies of it are safe. |
| Replies | One counts only under the random tag of a call or probe that is under way. The exception is `queue_ended`, whose replay only opens a gate. Amplification is bounded for each call, also when its source changes. |
| ICMP errors | One only brings a probe forward. The client moves on an authentic pong, and falls back on an answer over TLS. |
| Refusals | RFC 8915 ties one to a request, and ours names only the ticket. So whoever sees a datagram can send its client to TLS. **Fixed:** constant refusals made an idle client fetch and save a ticket each second, 32 in 30 s. The wait now doubles. |
| Revocations | **Fixed:** a revoked client went on predicting its keys for 10 s. All its writes in that time were sent, and ended as `Unknown`, where a connected client's are errors. Now only the first does. |
| Congestion | A client has at most four calls under way, doubles its time-outs up to 4 s, and sends no copy while a probe is unanswered. It has no congestion window. A lost part costs a whole new copy. |

**Loss that lets probes through never causes a fallback.** In the simulator, on a path that dropped the second datagram of each burst, every commit of 1 KiB took 3 to 4.8 s. A probe [now has as many parts as its call](bugs/lost-parts-cause-no-fallback.md).
With 15% of datagrams lost each way and a quarter delayed by up to 1.5 s, 9 of 100 commits of up to 5 KB had no verdict within 4 s. TCP was left alone in both tests.

## Overload

A full socket drops calls where nobody sees it, so the loop empties its socket in every turn. That was not enough.

**Without a window.** The loop began 512 waiting calls in each turn, and so passed a whole fleet's commits on within a moment. The queue was then behind the loop, where it shows only once its calls return, and where nothing expires.
With 90,000/s offered to 4 cores that were half stolen, one second of each run of three had at most 7 commits. They left 35,000 to 44,000 in doubt, and caused 3,800 to 10,500 dials. TLS left 10,000 to 15,000 there, with at most 555 dials.
Over TLS the kernel's buffers and the rotation are such a window, which we had overlooked.

**With one.** A loop has only as many of these calls under way as it answers in 100 ms. The others wait where their age is known, so the queue in the replies is current, and expired calls cost nothing more.
A call gives its place up after 150 to 300 ms, or one shard without a leader would stop all the others.

| Change | What we saw, on 2 cores of a very busy machine, with 24,000/s offered by 15,000 clients |
|---|---|
| A window of at least 1,024. Sockets of 32 MiB in place of 8. Calls back make up for the time between a loop's rounds. | No dial, and no second without commits. But 10,700 to 11,800/s against 16,000 over TLS, and about 6,000 in doubt against 400. In one run a fifth of the time went to fresh memory. |
| At least 512, and the queue includes the time behind the loop | 19,500/s against 18,700, and 4 in doubt against 34. That run had a first overload to warm the heap, so part of the gain may be that. |

These changes were not measured one by one.

**At full size.** This is 60,000 isolated clients on a 32-core AMD machine, with four nodes on 4 cores, in turns. Both transports are this build's.

```sh
SERVER_CPUS=0-3 LOAD_CPUS=4-31 benchmarks/ledgerlock.sh 25000 --fleet --isolated --overload --series --warmup 4s \
    --then 2s=35000,4s=70000,11s=8000 --duration 14s --patience 1s    # and --tls-only
```

| | p99 at 35,000/s, ms | Commits/s while 70,000 are offered | The worst second | Left in doubt | p99 in the second second after it, ms | Stolen, core-seconds |
|---|---|---|---|---|---|---|
| Datagrams | 42, 36, 36 | 45,900; 56,700; 45,300 | 37,600; 51,300; 32,200 | 777; 1; 1,604 | 19, 18, 23 | 1, 1, 0 |
| TLS | 112, 83, 1,024 | 24,800; 33,800; 27,900 | 10,900; 16,000; 17,400 | 16,631; 22; 17,003 | 537, 31, 281 | 15, 2, 63 |

We did not search for the peak. It is at least 35,000/s by datagram, so the load was at most twice that. TLS has a lower peak, so the same load was a harder one for it.

A lost `queue_ended` leaves a gate closed until it opens by itself. At an overload's onset each waiting client also probes its node once or twice, which we estimate at a twentieth of the node's time.

## Where a commit's time goes

This is one `perf` profile of all servers at saturation, with 30,000 clients and three nodes on 4 cores of a busy machine. A commit took 92 µs there, so the shares say more than the times.
The least is our estimate for a quiet core, from the bytes: 2 GB/s for ChaCha20 and SHA-256, 5 for AES and copies, and 1 to 2 µs for a packet.

| Work | Share | The least, µs | What it is |
|---|--:|--:|---|
| Receiving two datagrams | 4.5% | 2 | The system's |
| Opening them, the visit, the filter and decoding | 7.8% | 2 | Opening and sealing alone take 3.6 µs in a benchmark there. |
| Rights and revocations | 2.1% | 0.3 | It was 4.4% before a loop remembered each ticket's last pass. |
| The leader's admission | 10.4% | 2.5 | It opens the seal, and hashes the contents twice. |
| Making and signing the reply | 6.8% | 1.5 | |
| Sending it | 9.9% | 2 | On loopback that includes delivering it, and waking the client. |
| Raft and applying, on three replicas | 16.5% | 4 | |
| Peers' connections | 10.0% | 3 | |
| The log and the anchors | 9.8% | 2 | |
| The scheduler, the collector, the stores' tables and the rest | 22% | 2 | |

That adds up to about 21 µs. No row is large, and the datagrams themselves are under a third. So nothing that is left on this side could gain over a few percent:
one datagram in place of two would save about 4%, and needs a ticket and a request that are together some 50 bytes shorter. We did not time the phases of single calls.
