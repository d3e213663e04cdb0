# Deep queues

**A returning fleet kept a network with deep queues full for good. Clients that have seen such a queue now double their waits, and keep an early probe's socket open. In a model of 10,000 the queue then drains within a minute. [The 900,000](return-of-a-million.md#with-clients-that-double-their-waits) then took two and a half minutes.**

## The problem

[900,000 watching appliances](return-of-a-million.md#where-the-time-went) never recovered on hosts whose tunnels queue for many seconds. [The model](starved-fleets.md#the-model-of-a-full-network) shows that with 10,000, on a loopback that passes 12,000 packets a second and queues 200,000.
Its queue grew to 130,000 packets, so a round trip took over 20 s. Each second the fleet and the nodes still sent 8,000 datagrams, of which 2,000 met a closed socket, and 7,000 TCP segments for 700 dials.

Counters in the clients, on a first attempt, showed three causes.

1. **Many clients never saw the queue.** A probe's socket was closed after two more probes, about 3 s later. For 25 s such clients sent 2,000 probes and 500 to 1,000 dials a second, as if they were cut off.
2. **Those that saw it counted at most 2 s,** and forgot that after 15 s, which is less than a round trip. So they probed, sent copies and dialed several times in each.
3. **The first pongs come too early to say much.** They are a second or two late, and the next evidence is a whole round trip away. So a client must slow down without waiting for it.

## The change

| Part | Rule |
|---|---|
| Evidence | A pong is 500 ms late or more, and its node says that many clients have met silence. Every probe of a silence now counts towards that, so that early pongs say so too. |
| Backing off | Each wait that runs out doubles the estimate, up to 5 s. Probes wait twice that, copies four times, and so do retries after a late refusal. A prompt pong or a served call halves it. It ends a minute after the last evidence. |
| Sockets | Of the two probes of other nodes that stay open, one is the oldest of the last 20 s. |
| Watches | One that is part of a crowd pings at its time, and comes later if that is late. |

`internal/client/link/backlog.go` has the rule. Silence alone still slows nobody, since [a client that is cut off must try often](pacing-tries.md). A first pong counts for at most 2 s, since a healed cut can deliver old ones.

## What we tried

The figure is the time until 99% had their heads. Each is one run. They vary by 20 s or more with how fast the fleet starts, so they show little about single parts.

| | Five shared cores, on a busy machine | Four cores of a quiet VM |
|---|---|---|
| Before | Not until the limit was lifted, in both runs | Not run |
| Only the sockets | The same (5,000) | 49 s |
| Doubling only after an unanswered probe, and with copies | 83 s, and once over 130 | 62 s |
| Doubling at every wait, and no copy before a pong | 73 s (5,000) | 62 s, 34 s |
| The same, with any late pong as evidence | 52 s (5,000) | 43 s, 45 s |
| The same, with the node's word for every probe | 44 s, 51 s (5,000) | 42 s, with any late pong too |
| The same, with two sockets | 42 s, 44 s | Not run |
| **As it is now, with a limit of 5 s in place of 8** | 53 s; and 14 s in a run whose queue stayed short | Not run |

Runs with 5,000 had half the packets too. The rows that list two figures differ in whether a first pong counted in full, which made no clear difference. Nor did a limit of 16 s, or counting replies with forgotten tags.
With a limit of 8 s, a client could have needed over 30 s to find a live node. We chose the node's word over any late pong, so that a lone client on a bad link keeps its short timers.

## What failed

- **A third socket for probes.** In `partition-storm` it ended 9,883 calls of 12,000 as not sent, against 71. A client in doubt then has five sockets in place of four, so 4,000 in a process pass its limit of 20,000 files. A gateway would too, so a client keeps two.
- **Holding new calls while a probe is unanswered.** We took that out unmeasured. One probe lost in an overload would stall a client for seconds after its end.

That trial, with the third socket, cost nothing else against `80c26693`, in one run each on the quiet VM.

| | Before | After |
|---|---|---|
| `partition-storm --duration 24s`: p99 after the heal; the others' worst second | 2.34 s; 30 ms | 2.16 s; 20 ms |
| `watchers-return --clients 24000 --duration 10s`: heads a second; the last watch | 14,056; 49.3 s | 13,333; 49.8 s |

## What it costs, and what is left

- If a client's node dies within a minute of a backlog, and few calls have been served since, it may take 20 s to try another. If UDP stops then, TLS takes until the minute is over.
- Shards have no leaders until the queue has drained. The first three seconds fill it, before any client can know.
- The watches' handshakes can fill it a second time, since a node gives out their times by its cores. In two runs of four that queue reached 26,000 and 64,000 packets, and the last watch was back after 110 and 138 s.
- With 4,000 packets a second for 8,000 appliances, the queue stayed full for as long as the limit held, in both runs.
- Five runs of trial builds that came back late or never failed the history check, and we did not keep their reports. Of five later runs, one failed it, with its limit held past the timetable's end. All of its 1,606 violations were waits for a verdict.
- Fleets without tickets are [as before](bugs/returning-fleet-fills-the-network.md).
