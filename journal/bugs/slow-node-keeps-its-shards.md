# A node that loses packets was late to give up its shards

Status: open

## Who found it

The project's own measurements ([slow machines](../slow-machines.md)), and its scenario with other seeds.

## How it showed

A node whose writes took 300 ms kept its shards beside peers whose writes took 50.

`scenario.TestCallersSoonStopSeeingASlowNode/10%_loss` failed with 7 of 120 seeds. Three seconds after the loss began, a commit still took up to 2.3 s, or another election followed.

## Cause

Beside busy peers the margin grows on purpose, so that a node does not overload its successor. But it grew without a bound, and peers whose writes took 50 ms allowed 365.

We guessed that the loss was noticed too late. In three traced runs the node judged itself slow after 1.0 to 1.8 s. The rest went on the handover, whose messages cross the same lossy links, and on calls that were already waiting there.

## Fix

The margin now ends at four times the peers' delay, and 15 ms more. The nodes that gave way in turn, for which it was widened, were two to three times as slow as their peers. Nothing changes beside peers that take up to 20 ms.

A node whose round trips alone are far longer than its peers' gives way once it is twice as slow, however busy they are (`health/judge.go`). With 100 ms more delay, one had kept its shards beside peers that took 110 ms.

The late handover showed with 5 of 100 seeds. It needs an acknowledgement and then an order to cross the lossy links, and it was given up and begun again when those took over 0.6 s.
Now the healthy followers of a leader that reports itself slow elect one of themselves, if it still leads half a time-out later (`replica/election_takeover.go`). That needs no further message from it.
At first they also did so when its link was backlogged. With all links thin, each leader was then replaced in turn.

In one more run, the lossy node deposed its healthy successor. Raft had counted a late answer to an earlier pre-vote for the next term. Such answers are now dropped (`replica/election_rivals.go`).

The scenario still saw a late change of leader with 5 of 160 seeds, and with 3 of 120 in release 0.5. Four traced runs were alike. The slow node had chosen its successor by chance, or the third node had won the takeover.
When TCP's retries later kept the slow node silent for over a second, that leader passed the group on to its deputy. Now a slow leader tries the deputy first, and a new leader does not hurry to the deputy while the preferred one is known to be slow.
None of those 160 seeds fails since. A takeover by the third node, and then a long silence, can still cause that orderly handover: it did with 1 of 300 seeds of a first version of this fix.
That version also let the deputy try its takeover first. It gained nothing, since the third node still won whenever the deputy's first try failed.

## Test

`health.TestSlowNodeGivesWayToBusyPeers`, and in `scenario`: `TestANodeWith100msMoreDelayGivesWayToBusyPeers`, `TestFollowersReplaceASlowLeaderWhoseHandoverIsLost`, `TestAFollowerAloneDoesNotUnseatASlowLeader`,
`TestASlowLeaderHandsOverToItsDeputies`, `TestALatePreVoteStartsNoElection` and `TestANodeThatLosesPacketsAlwaysHandsOverWithinThreeSeconds`.

With the takeover, the scenario of 10% loss passed with 698 of 700 seeds. One was the late pre-vote. In the other the shards had moved after 0.6 s, but the node's samples showed the loss only after 3.0 s,
and a client that was still there waited 168 ms. Random losses can always spare the samples for a while.
`TestANodeThatLosesPacketsHandsOverWithinThreeSecondsWhicheverAreLost` scripts such losses, and is expected to fail. It showed the delay with each of 60 seeds.
It replaces a search of 400 seeds, which would have found no failure after many an unrelated change.

## Cost

While the majority needs a slow leader, a follower's fruitless try holds that node's calls until the leader's next message. The tries become rarer, down to one in 64 time-outs.

A node that is less than twice as slow as its peers keeps its shards by design. One with 40 fsyncs a second did so beside peers that took 32 ms, and the slowest commit took 69 ms in place of 40.

Known issue: Rarely, a node that loses packets still delays its own clients' commits three seconds after the loss began. No answer is wrong. Stop such a node to move its clients at once.
