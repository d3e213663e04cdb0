# Shorter waits on a commit's path

## The problem

Three goals were [missed by a few percent](fleet-limit.md#once-more-on-a-quieter-host), or for no known cause: a fleet's p50 and p99 at 20,000/s, its p99 at 130,000/s, and the tail over few connections.

Servers had 12 cores of a 32-core virtual machine with an AMD EPYC at 2.45 GHz. The trial builds are commits `fb45a89a`, `f191ad92` and `676a594b`, with their plans in `trials/`. Each ran on another such machine. No answer was wrong.

## Measuring on a host that drifts

We first gave each switch whole seconds in turn, five each. The host's drift was larger than any gain: one switch seemed to add 22% to the median, and later proved to take 3% off.
So the third build turns each switch on in a random half of all quarter seconds, independently of the others. A robust fit to the changes from one slot to the next then gives each switch's effect by itself.
That resolved 1% in 70 s, while the host was taking a tenth of the servers' cores.

The first run on each of the three machines was starved, by 180 to 430 core-seconds, although the memory had been touched. Later runs lost 0.4 to 51.

## At 20,000/s

A commit spends 4.3 ms in the node. A write takes 2.8 to 3.0 of them: 0.4 until the log is free, 0.75 for the sync, and 1.8 for the anchors, whose own save takes only 0.65.
We had put that gap down to waiting for the anchor's last save. But a node also had at most two records under way to each anchor, and makes one every 0.95 ms. So the newest often waited to be sent.

The usual slot had p50 5.25 ms, p99 9.0 ms and 307 µs a commit. The standard errors are about 1, 2 and 1%.

| Change, by itself | p50 | p99 | CPU | |
|---|--:|--:|--:|---|
| A server's sender writes a short frame itself, and starts no goroutine | −5.4% | −4.2% | +0.1% | **Kept.** The tree leaves a frame to a goroutine if it follows another within 0.2 ms, which the trial did not. |
| Four records under way to an anchor, in place of two | −4.8% | −1.6% | +1.8% | Commit `a73e30f1`. See below. |
| Three uncommitted entries, in place of two | −2.2% | −2.7% | +4.3% | Commit `6527128c` allows that on a node without rounds. With simulated anchors that take 700 ms, it made 39 commits in place of 47, which failed a scenario. |
| Records go to all three anchors | −5.1% | −4.3% | +6.6% | It adds half to the work of anchors that many nodes share. |
| No round for slow writes | −3.1% | −3.7% | +5.8% | [Small nodes](pacing-small-nodes.md) need that round. |
| Anchors write with `O_DIRECT` | −0.5% | −2.8% | −0.2% | |
| The log writes with `RWF_DSYNC`, in place of a sync | +1.2% | +0.4% | +0.1% | |
| In another run, with four of those on: anchors add `O_DSYNC` | −1.2% | −3.3% | −0.6% | |
| There, clients write their frames themselves too | −2.1% | −3.5% | −0.1% | One goroutine might then make a whole pipeline's system calls, and we did not measure that at the peak. |
| There, five entries in place of three | −0.9% | 0 | +7.5% | |

We had [set the first change aside](fleet-limit.md#near-the-peak) when phases of a second showed it to gain only 0.1 ms.

Four records fail `TestCommitsAlwaysKeepAThirdOfTheirRateBesideBackgroundWork`: its 16th try made 15 commits beside the background work, against 82 without it, and single commits took up to 347 ms.
In 96 tries the median was 46 with either limit, and the next worst was 30, as is the worst with two records. So the change may only have uncovered a rare fault. We did not find the cause, and left the change out.

## At 130,000/s

The usual tenth of a second has p99 32 to 34 ms, so episodes decide a run. In them a loop's turn takes 20 ms or more.
We suspected locks, or a wait for one of Go's threads. An execution trace shows neither: in those turns the loop ran for 93% of the time, on 330 replies and 240 reads.
Each loop was busy 85% of all the time on that host, so a little more work leaves a long backlog.

The episodes follow the rotations. In the second after one, 42,000 replies carry keys, the notices begin, and a commit takes 70 to 76 µs in place of 66 to 68. A burst's first seconds are alike.

| Change, by itself | Gain | |
|---|---|---|
| A busy node starts its notices slowly, and speeds up as their time runs out | With two nodes of four: 16,000 notices for a rotation, in place of 23,000. Those nodes took 1.4% less CPU than the third. About 1,300 more clients fetched their keys. | **Kept** |
| Entries each 7 ms in place of 5, with a sync each 5 | CPU −4.7%, p50 +3%, p99 +4% | **Kept** |
| Reading each 2 ms in place of 5 | CPU +1%, p50 −9%, p99 −7% | **Kept** |
| Senders write short frames themselves; three uncommitted entries | Nothing that we could measure | |
| Five threads in place of four | CPU +4% | |
| Each loop keeps to one thread | CPU +3% | |
| Three loops and six threads | 78.6 µs and p99 275 ms, beside 72.5 µs and 214 ms, in one starved run each | |
| Profile-guided optimization, on two nodes, from the same machine's profile | 16.9 and 17.15 µs for each, beside 16.95 for the third | |
| Checkpoints three times as large, on two nodes | 17.3 µs for each, beside 17.5, and no fewer bytes written. The servers held about 300 MiB more. | |

The rows with three percentages, and the three after them, are from slots of half a second at 115,000/s with 800 B, on a disk that stalled. Their standard errors are 1.7% for CPU and 3% for the others.

## Over few connections, the tail is the disk's

| Run | Before | During | Idle cores of 12 |
|---|---|---|---|
| 130,000/s of text for 60 s, with p99 137 ms | The worst tenth of each second had 28 to 55 ms, up to second 34 and again from second 51. | In between it had 71 to 252 ms, with syncs of up to 160 ms. We wrote 430 to 455 MB/s throughout. | 5.8, then 6.2 |
| 200,000/s for 15 s, with p99 3.2 s | 24 to 64 ms for 7 s, at 965 MB/s | The disk took 500 to 550 MB/s. | 4.1, then 8.1 |
| A fleet at 130,000/s, twice, on another host | 32 to 78 ms for 9 to 12 s, at 625 MB/s | Syncs of 60 to 200 ms, and p99 0.9 and 1.3 s for the runs | |

In the run with text, every one of the slowest tenths had a sync of the log and a save of an anchor that took over 15 ms, which 19% of all tenths had. Collections were in 18% of them, and in 15% of all.
Checkpoints were slow then too, but wrote no more than before, and an anchor is another process, which writes a few kB. So we take the cause to be below the virtual disk. We did not run a plain writer as a control.
All three replicas share that disk, so none can stand in for another. Only fewer bytes would help, and [no encoding saves more than 7%](shorter-commits.md).
