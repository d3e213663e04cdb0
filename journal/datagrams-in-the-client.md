# Datagrams in the client

**A client sends small calls to one node, settles every doubt with one kind of probe, and falls back only once TLS has answered where datagrams have not.**

## The problem

A cold commit cost a handshake, and a fleet that returned cost one each. Tickets remove that, but a connection did more than carry bytes.
It sent lost packets again, showed that its node was alive, held a client back in an overload, and brought news. Each of those needed a counterpart, and many firewalls pass only TCP.

## One probe for every doubt

A call without a reply may have met a lost packet, a slow node, a dead node, a path that drops large datagrams, or a firewall. We considered three ways to tell them apart.

| Way | Why not, or why |
|---|---|
| Send the call again, to another node | In an overload each copy is served in full. A prototype that did the like kept 52 to 74% of its peak. |
| Have the node acknowledge each copy | A short acknowledgement passes a path that drops the long reply, so the client would never fall back. |
| **A ping that fills a datagram both ways** | The loop answers it at once, with its queue. A pong rules out all but a lost packet and a slow node. |

The same probe proves a new ticket, fetches the list of nodes, tests a leader before the client moves there, and finds the heal. So a client only ever moves to a node that has just answered.
A reply to a later call does not end a silence, since only the older call's datagrams may be too large.

Silence alone never causes a fallback. Otherwise every partition would end in a storm of handshakes, which is what tickets are for. The client dials beside its probes, and takes whichever answers first.

We did not search for a larger MTU. A random commit of 1 KiB takes two datagrams of 1,200 bytes, and would only barely fit one of 1,472.

## Overload

An earlier study of [the gate](shedding-late-calls.md) found that a timer alone is a guess. So datagrams have the same gate: a reply names the queue, the library holds new writes back before their intents, and the node calls its clients back.
These are single runs on a busy shared machine, with 30,000 clients and a patience of 1 s. The load went from 10,000/s to 70,000 for 7 s, on three server cores.

| | Commits in each second of the overload, thousands | Left in doubt | Dials | p99 in the second second after it |
|---|---|--:|--:|--:|
| Datagrams | 13, 20, 28, 27, 33, 32, 33 | 6,351 | 118 | 31 ms |
| TLS | 15, 23, 35, 20, 15, 39, 30 | 241 | 0 | 228 ms |

The rates are alike, but datagrams left more callers in doubt. We think that is because a client that predicts its keys sends its first write blind, where more clients over TLS first fetch keys, and so hear of the queue. We did not trace it.
On two cores of that machine at a load average near 300, both collapsed: datagrams to nothing, with 8,484 dials, and TLS to a mean of 3,800/s, with 3,386. A node that can't answer a probe within 700 ms looks dead.

## What a client no longer hears

[client.md](../docs/internals/client.md#without-a-connection) lists each notice with its counterpart. The scenarios found two that are not equal.

- **A loss or an emergency is on no schedule.** With keys predicted for a whole period, the first commit after an accepted loss had an ID below the new floor, and stayed unknown for good.
  We thought of minting a new ID when the only copy is answered as too old. But that status has no proof, so the thief of a ticket key could have a change committed twice.
  Now a prediction holds for 10 s after a shard last answered. That costs a round trip for a client that commits less often, and the command that accepts a loss [waits those 10 s out](bugs/write-just-after-a-loss-stays-unknown.md).
  That for an emergency [is closed](bugs/commit-just-after-an-emergency-is-closed.md).
- **News comes by polling.** An idle client was stranded when all its nodes were replaced within seconds. It now pings about as often as TCP's keep-alives went, which leaves a window of 30 s, or 4 minutes on a distant link. `node remove` [waits that out](bugs/quick-replacement-strands-idle-clients.md).
  Keeping the connection open would close that, but a node would again need a file and 17 KiB for each client.

## The saved ticket

We first meant to seal a ticket only for a key in a TPM. But a key may also be in a `key_file` on another disk, and a state directory may be backed up without its profile. So the file is always encrypted under a secret from the private key: by HKDF for a key in memory, and by an HMAC in the TPM.

## The client's processor

In a profile of a fleet's load on a busy machine, sealing and sending a commit's two datagrams took about 22 µs, four fifths of it in the kernel. The state directory's writer did that for every commit after its sync, so clients that share a directory could not pass about 37,000 commits/s.
It now hands a crowd's sends to other goroutines, eight each. That saves no time, but spreads it: one process of 15,000 clients went from 26,700 to 36,200 commits/s, in one run each on that machine. One system call for both datagrams (UDP segmentation) is the next thing to try.

## Wrong guesses

- **Doubling the wait after each false alarm,** as connections do. When the two transports shared that count, a slow node stretched the test of a dead connection to seconds, and writes failed after the overload had ended. A pong already says for how long its node may be silent, so datagrams have no such count.
- **Waiting out RFC 6298's time-out after a prompt pong.** With delays of up to 3 s the estimate rose to its cap, and one commit took 8 s. And each lost packet cost 560 ms. A pong that names no queue now brings the copy forward.
- **A call back has the tag of the reply that closed the gate.** The node may have answered a later call that its caller had given up. The client now takes a call back with any tag, since a replay only lets one write through. It may also overtake its reply, on either socket.
- **A reply to a call that has ended says nothing.** If it answers a second copy, and names no queue, its node takes the gate for open, and never calls back. Writes then failed for seconds after an overload. Such a reply now opens the gate.
- **A held write need watch only its own gate's node.** A client may use both transports, and the other's node or connection could die unnoticed during the overload. One that dies with an open gate still costs its next call half a second.
