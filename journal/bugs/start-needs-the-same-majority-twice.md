# A node's start needs the same majority to answer first twice

Status: fixed

**Found by** the fault scenario `site-loss` on a very busy machine. Nine anchors were warm within 5 s, and the three nodes took 35, 52 and 54 s to join them. No answer was wrong.

**Cause.** A starting node needs [a majority that has answered two rounds](late-claim-loses-commit.md). A round closed with its first majority. If that was not the majority of the round before, the node forgot the earlier one, and asked again.
When answers come in random order, the same five of nine come first once in 126 rounds. With three anchors it is once in 3.
A quiet machine hid this, since for the first eighth of its time-out a node waits for every anchor, and the order of answers is steady.

**Fix.** The node remembers each boot that has answered any sufficient round of this incarnation. A boot forgets no claim, so one that answers again held it when the new round began, which is all that the rule needs.
Each round that fails adds a boot, so nine anchors that stay up need at most six rounds.

These are 20 simulated starts each, with every answer delayed by 200 to 400 ms. No processor is short of time there.

| Anchors | Median before | Longest before | Median after | Longest after |
|--:|--:|--:|--:|--:|
| 3 | 1.70 s | 4.85 s | 1.45 s | 1.80 s |
| 5 | 3.05 s | 7.65 s | 1.75 s | 2.05 s |
| 9 | 40.45 s | 213.60 s | 1.95 s | 2.60 s |

**An option that we did not build.** The second round could wait for the first round's majority. But one of those that dies would then cost a time-out.

**Test.** `anchor.TestNodeJoinsInAFewRoundsWhicheverAnchorsAnswerFirst` failed for all three sizes.
