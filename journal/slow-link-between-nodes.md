# A large call on a slow link between nodes

## The problem

A node that forwards a call pings the leader's node after 150 ms without an answer, and takes it for silent 150 ms later. It then took back one call for each shard, which went round the other members to look for a new leader.

A ping waits behind a large request, and its pong behind a large reply. So on a link that needs over 300 ms for 1 MiB, that one call was the large one. Its answer came, and was thrown away.
It was sent again, and met the same. The commit had happened, and its caller stayed in UNKNOWN for good. Beyond a second, the link was also closed each time.

We found it by reading, and `scenario/slowlink_test.go` showed it at 2 MiB/s. The simulator's links have delay and loss, but no limit on their rate.

## Options

| Option | |
|---|---|
| Take a call back only once | The client's next try is a new call. |
| Never take a large call back | A reply can be large too, so every read of contents would wait for the link to close before it left a paused leader. |
| Wait in proportion to the bytes under way | The link's rate is not known, and any safe guess slows every failover. |
| **Leave the calls, and send a probe of the node's own round the members** | Chosen. The calls leave once another node has served the shard, as all but one did before. It costs the new leader one empty entry. |

A link that is closed while it has a call that may be large makes the next wait four times as long, up to a minute, as a client's does. The first large call that is answered in time ends that.
The longer wait delays no failover, since the probe does not depend on it.

Raft's own link had no such allowance at first. [It now has another](bugs/large-commit-stops-shard-on-slow-links.md).
