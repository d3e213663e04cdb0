# Checking the policy for tries in the simulator

**Problem.** The collapses showed only in real runs with thousands of clients, and each was tuned for one shape: a cut of 120 s, or one speed of network. In the simulator work took no time and the network had no end, so no scenario could show a fleet making its own trouble.

**Decision.** `scenario/policy_test.go` scales a fleet down and keeps its ratios. It has 200 clients, a shared network of four packets for each try that the cluster states (`machine.Bottleneck`), and nodes that answer six calls for each. A seed draws the cluster's size, a round trip of up to 150 ms, a loss of up to 4%, the depth of the network's queue, and how long the cause lasts.
The causes are a crowd, a cut, a stall, an overload, a lost majority and starved nodes. The checks see only datagrams, dials and callers, so they share no code with the bucket.

| Check | Bound |
|---|---|
| Datagrams and dials, at every moment | Four for each write, one for each answered probe, the depth, and 1.1 times the fleet's size in each gap |
| Nine in ten waiting callers, once the cause has gone | A gap, four times what the network needs for their writes, four round trips and a second. Where nodes have refused calls, four gaps more. |
| Every caller | Twelve gaps more |
| New writes, 2 s later | A median of three round trips and 200 ms |

The client of 0.6 fails 8 of the 12 runs that CI makes. In one, a lost majority under a gap of 3.4 s, it made 4,884 datagrams and 1,919 dials, and its last caller waited 50 s. The bucket needed 1,999 and 13, and 4.8 s.

**What it found in the first bucket.**

- A search that began on a dark path dialed once the path had recovered. Behind a shallow queue those handshakes crowded out the datagrams, and 86 of 200 callers still waited after 42 s.
- Every retry within 400 ms of a paid one was free, so a quick refusal made seven copies.
- Leaving a node that can't serve cost no try, and sent a padded probe.

**Wrong guesses.** The first model charged a whole handshake for each dial, though a client drops its dial after TCP's connect if a pong comes first. That tripled the time after a cut.
It also let TCP's lost packets into a full queue, which starved the datagrams. Now they take no room, which is kinder than a real network.

**Limits.** Work over TLS costs the nodes nothing here, and requests on a connection are not counted. Every client makes one write at a time, and none watches. The bounds on time are those of a network that is as narrow as the stated gap allows, so they do not show the 2 s of the brief's fleet.
