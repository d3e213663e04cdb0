# Time-outs of dials grow on evidence

## The problem

A node gave a dial 0.9 s, or 1.2 s to an anchor, for the name lookup, the connection and the handshake together. With names that take 1.5 s to look up,
every try failed, and a restarted node never rejoined. In the simulator a dial took one round trip or failed, and the tests on real processes use addresses.
Now a simulated machine can have slow dials, and the storm gives it some that outlast the first time-out.

## Options

| Option | Outcome |
|---|---|
| One long time-out | A repair asks its peers in turn, and `status` waits for all, so each dead machine would cost that long. |
| Double it after each failure | The same, once a machine has been dead for a while. And after a long partition the dial under way waits for TCP's next SYN, up to half a minute after the heal. |
| Look the name up first, with no deadline | Leaves slow handshakes and proxies. |
| **Let one dial run on, and allow later ones twice what it took** | Chosen: `wire.Patient`. A dead machine gives no evidence, so it costs what it did before. |

The price is one wasted dial: a slow address is first reached after about twice its lookup time. The last measurement is also the guess for an address that has never answered,
so an admin's command learns from its first connection how long to allow the others. A dial that ends late is ignored if a quicker one has ended meanwhile,
or the dial that waited out a partition would be taken for a slow lookup.

## The other deadlines

| Who | Before | Now |
|---|---|---|
| A client | 20 s for every eighth dial, and 0.7 or 2.5 s for the rest | Those grow by a second a round, up to a minute. After a slow refusal, all get twice its time. |
| A node, for an anchor's answer | 1.2 s, so it never joined through slower anchors | Doubles with each silence, until a write is prompt again. A prompt ping doesn't count, since it needs no fsync. |
| `restore`, looking for old nodes that still run | 1.2 s each, so a slow name hid one | 20 s, for all at once |
| `node add`, at the anchors | 5 s | 5 s, 15 s, and a minute |
| `enroll`, to see whether the cluster runs | 3 s | 3 s after the lookup |
| A listener, for a handshake | 20 s | A minute |

Longer dials at first left five open in an outage, where a test allows four, since all that are open connect at the heal. A client now keeps its oldest patient dial and its two newest.

Raft's own time-outs don't grow. A network whose round trip is near the election time-out needs a longer one in its topology.
