# Starved nodes with slow disks may lose their first leader after a power cut

Status: open

**Found by** putting back the limit of `TestSlowNodesElectALeader`, which had gone from 5 s and 25 writes to 60 writes.

Known issue: If all nodes are short of processor time and all fsyncs take most of a second, the first leader after a power cut now and then loses its place. Commits then resume after 40 s or more. Nothing is lost, and nothing needs to be done.

**How it showed.** One case of 14 failed, with seed 12 of 12. Its fifth commit came after 44.7 s, and the limit is 43 s.

**Cause.** The trace shows two elections. Both followers took node 1 for their leader at 16.5 s, but one gave up on it at 19.8 s, before node 1 had itself
reported that it led, at 20.5 s. It stepped down at 24.4 s, and led again from 36.1 s. We did not find why the follower's time-out was too short.

**Fix.** None was tried, for lack of time.

**Test.** `TestSlowNodesElectALeader` has its old limit, so it fails with some seeds until this is fixed. `TestStarvedNodesKeepTheirFirstLeaderAfterAPowerCut` is expected to fail.
An earlier one cut the power until the limit was missed, but it needed 121 cuts and 28 s, which is too long under the race detector.
A fixed seed would not do, since any change to what is sent gives it another run, so it searches from a seed that showed the bug.

**Cost.** None.
