# Telling every name of a loss

## The problem

After `accept-loss` or `restore`, only a client with proof of a lost version was told. One whose state directory was lost or put back read the older history in silence, which is the product's own premise for appliances.
The [bug's entry](bugs/client-without-proof-not-told-of-loss.md) had argued that no fix is possible, since such a client looks like a new one. It does not: its certificate names it.

**The rule.** A shard in a later epoch than its first serves a name only once that name has acknowledged the epoch. The cluster remembers who has, so nothing depends on a client's disk.

## Where the acknowledgements are

| Option | Why not, or why |
|---|---|
| A row in each shard's log | A name with objects on several shards would be told by each. Sending one acknowledgement to all of them makes names times shards of rows: 16 million for a million names on 16 shards. |
| A change in the access log, which every node has | A million acknowledgements would each raise the access state's number, be anchored, and stay in every backup. |
| A signed token that the client carries | It is lost with the client's state, and an earlier client could not carry one that an admin had made. |
| A row in the shard that a name hashes to | Every shard would depend on every other. |
| **One row for each name in the control group** | Epochs rise with every loss of any shard, so one number covers all shards. No backup needs the rows, since a restore starts above them. |

An acknowledgement only rises. So a node keeps each that it hears of for as long as it runs, with no invalidation, and asks the control group whenever what it knows is not enough.
It has one call under way, with all the names that wait, up to 48 KiB of them. So the more names acknowledge at once, the more of them share an entry.

These were timed once each, with three nodes, three anchors and the client on four cores of a busy machine, and the data in memory.

| What | Time |
|---|---|
| `acknowledge --list`, 100,000 names | 1.8 s |
| `acknowledge --list`, a million names | 23 s |
| `acknowledge --all` | 0.04 s |
| `bench --fleet` sets up 4,000 names, with nothing to acknowledge | 23 s |
| The same after a restore, where each name is told and acknowledges by itself | 18 s, so the cost is within the noise |

A million clients that each acknowledge by themselves have not been tried.

The price is that a shard's new leader needs the control group once for each name. `acknowledge --all` ends that, with one value in the map.
A shard that has lost nothing never asks, and pays one comparison for each call.

## Who checks

The shard's leader does, before a call gets a turn or a place in the log. It knows the epoch for certain, while the node that a client speaks to may have an old map. No entry is applied differently, so the replicas need no new rule.

- The notice is a signed possible loss of no version. It is true for ever, so it is made without the log. It comes with a status of its own, which the previous release takes for an error whose text it shows.
- If the request's seen head is not in the chain, the leader asks for the proof instead. So a client with proof still learns exactly what was lost, and that one acknowledgement covers its name.
- A node makes the reads for watches in its own name, so it checks the watcher itself. It needs the shard's epoch for that, which a split now records in the map. A watch is never given news of a later epoch than the one that it was admitted for.
  A node that does not know of the name's acknowledgement tells the watcher to find out with a read, which every client already does. Holding the watch until the control group had answered was rejected: a withdrawal or a closed connection could overtake it.

## Who is not told

| Who | How |
|---|---|
| A name that is enrolled afterwards | `enroll` writes the last loss's epoch and the cluster's restore tag into the certificate of a name that the register lacks (`after=EPOCH&in=TAG`). The node that the client speaks to copies the epoch into each request's `told`. Without the tag, a certificate from one restore could be exempt from another's lower epoch. |
| The admin who accepts the loss | The command acknowledges for its own name. The first admin counts as told of a restore, which only it can make. |
| Everyone, of losses from before level 2 | The change that starts the level sets `acknowledged-by-all`. Otherwise finishing an upgrade would stop a whole fleet for something long past. |

## What went wrong on the way

A restored cluster gave the notice under its provisional epoch. The client acknowledged that, the date rose, and it was told again. The notice now waits for the date, as every other answer does.

An epoch may not be acknowledged while an earlier loss has not been released. That loss's old shard may still serve behind a partition, and show the name versions that will be lost. This was found by reasoning, and has a scenario.

At first `enroll` acknowledged for each name that the register lacked, which saved the field in the certificate. That inferred that a name is new, from a register that a restore can shorten.
A test enrolled a name after the backup, restored, and repeated the enrolment as `restore` asks. The name's old profile then read the older history in silence.
Now only the new certificate is exempt. Even that is not, after a restore whose access was not proven, or if it replaces a profile.

`bench --fleet` makes its names offline, so it failed on any restored cluster. Each of its names now acknowledges when it is told.

## The agent

It passes a loss by itself. Before the shard gives the notice it has judged the agent's proof of its version, and the agent's record is durable and is compared with the chain before each watch.

At first it acknowledged for its name. But an appliance has one profile for its agent and its programs, and the agent checks only its own objects. A program beside it then read an older version in silence.
Requiring a name for each agent would have left that as the default. Now each of the agent's requests says up to which epoch it has been told (`told`), and the cluster records nothing.
That is kept for each object, since the report's shard may be in a later epoch than the configuration's versions will ever have.
The price is one more notice, and one question to the control group, at each start until the object has a version from the new epoch.

An agent that had lost its record also wrote the head over a file that held a lost version. Now a file that the record does not account for stays, unless the head has the same contents or is from the new epoch.
That takes the notice. Without it, a first install would keep a placeholder for ever on any cluster that had once had a loss.
An empty file is replaced all the same, since users make one to set its mode. So a lost version with no contents is not protected without the record.

## What remains

Nobody can say which versions a name had seen. Machines that share a name were told once between them, until [each kept its own acknowledgement](bugs/shared-name-is-told-once.md). A name that is enrolled offline after the loss is told too, since nothing shows when it was made.
So is a second certificate of a new name, and one that a repeat of an interrupted `enroll` makes.
And so is [every name after a restore that may have lost some](bugs/lost-name-counts-as-new.md).
