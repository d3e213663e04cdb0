# On starved nodes, an overload leaves some callers in doubt for over 30 s

Status: open

**Found by:** `SERVER_CPUS=0-4 LOAD_CPUS=0-4 benchmarks/faults.sh rotation-storm`, where a node with 10,000 busy clients gets about a fifth of a core.

**How it showed.** A few callers got no verdict in three calls of 10 s. After [four causes were removed](../notices-in-an-overload.md), three runs of six still failed, with 1, 3 and 50 violations. Four runs shared that machine. No answer was wrong.

**Cause.** A loop reads its clients in rotation, and can't tell a call that ends a doubt from new work until it has read it. Only the retry after a late answer or a refusal goes ahead.
On slower machines we saw clients' dials stretch a rotation far beyond 30 s. But those three runs had few dials, and we have no trace of them. Retries that go ahead lengthen the rotation too, which may play a part.

[Credits](../credits.md) have since replaced those retries, and should keep a rotation short. That scene has not been run with them.

**To try.** Reading a socket takes under 4% of such a node's time. So a loop could read every connection promptly, within its byte budget, and queue the calls by urgency and age.
The library could also use the late answer to an earlier copy of a request, which it now discards.

**Datagrams make it worse,** though their calls are queued in that way (`frontend/waiting.go`). We ran `rotation-storm --clients 30000 --rate 12000` with the servers and the load on the same three cores of a busy machine. The load takes about two of them.

| | Versions committed | The run |
|---|--:|---|
| `--tls-only` | 62,740 | Kept every promise, with a p99 of over 20 s |
| Datagrams, at `8a8439b3` | 599 | Failed: an admin got no reply in time |
| Datagrams, at `f8d2fef4` | 10,970 | The same |

These are single runs, and a failed one ends early. The original command failed in the same way, with 325 versions. No answer was wrong.
[Handshakes kept that going](../starved-fleets.md), and now stand by. Such a fleet recovers after 12 to 35 s, but still commits less than over TLS.
The simulator's overload delays every datagram alike, so the test shows only the case of connections.

**Test.** `scenario.TestACallerInDoubtDoesNotWaitBehindAllNewWork` is expected to fail. It imposes a rotation of 31 s, so it shows that a `Resolve` waits for that, and not how a rotation gets so long.
