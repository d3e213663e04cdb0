# What a fleet's cold connections cost

## The problem

A commit cost 43 µs of server CPU over a few connections, and 99 from a fleet of 60,000 at 100,000/s. Each connection is used about twice a second, so none of its state is in any cache.
The hottest functions did nothing but follow a pointer: from the loop's table to the connection, its socket, `tls.Conn`, the nonce's mask, the key schedule, the client and its name.

| Share of the fleet's profile, % | Before, at 100,000/s | After, at 130,000/s |
|---|--:|--:|
| The kernel's sending, with the client's receiving on loopback | 16.1 | 19.7 |
| Its receiving, epoll, and entering system calls | 9.2 | 9.8 |
| The loop, TLS and the sockets, in Go | 20.0 | 18.4, of which 4.6 is loading ahead |
| The collector | 4.3 | 2.8 |
| All, in µs a commit | 99 | 76.5 |

The two columns are from different machines and rates, so they don't give the gain. [The fleet's limit](fleet-limit.md) has the paired runs.

## What was changed

| Change | Gain by itself |
|---|---|
| A loop lists each connection's allocations, and loads those of 16 connections together | Switched every 250 ms: 3 µs of 89 on a quiet machine at 100,000/s. On a busy one at about 15,000/s, 4 µs of 150 and 9 of 111. |
| TLS decrypts in the loop's buffer, and keeps none of its own | 2 KB of each connection, a copy into cold memory, and a second call of `Read`. Not timed alone. |
| Raw `recvfrom` and `sendto` | Entering system calls fell from 3.3% of a profile to 2.6. This had shown nothing in [an earlier trial](event-loops.md), whose noise was larger. |
| About 12 fewer allocations for each connection, of about 42, and two fewer for each entry | Not timed alone. Marking a fleet's heap took about 0.35 s of CPU on each node, and goes by the number of objects. |
| A request is screened with slices in place of maps | Not timed alone. Screening had 0.5% of a profile. |
| The notices of the next generation are spread over up to 3 s | Not timed alone. They took 0.6 s for 15,000 connections, which is about two more cores on four nodes meanwhile (estimate). A client that commits meanwhile needs none. |

Loading ahead is plain Go: loads that don't depend on each other overlap. A prefetch instruction would need assembly.
We had expected 10 µs from it. The loads still take 3.5 µs, probably since each allocation is on a page of its own, and a virtual machine walks page tables slowly.

Lending the buffer goes through the private field that `trim.go` already reaches. If a release of Go moves it, the poller refuses every connection and the tests fail.
Taking the record layer over would make one allocation of a connection, but is home-made cryptography.

Spreading the notices has a price. If a second rotation follows within those 3 s, more clients have not heard of the first, and their next commits are closed. So any generation but the next one is announced at full speed.
