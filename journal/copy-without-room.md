# When a copy that has no room starts again

## The problem

A copy is of a snapshot. No retention reaches that snapshot, or what the copy has brought so far. So a follower with a small disk can be full of versions that its peers have dropped.

Our first answer was a timer: give up after 20 election time-outs plus ten times as long as the copy had taken. A test with a disk of 48 MiB then failed once on a busy machine, and its log had the cause.
The copy waited 4 s for room, got some when the node swept its own store, and went on for 4 s more. The timer counted the wait as work, so the second wait was set to 91 s. The test allows 90.
Each wait made the next ten times as long. The timer had two more faults:

- It also fired when no retention was set, so the node copied the same rows again and again: 58 MiB a minute onto a disk of 32 MiB.
- It fired only if the current transfer had taken a frame. A node whose disk was full of an earlier transfer's rows might wait for ever.

The simulator missed all this because no scenario counted a store's tables against a disk, so no copy ever filled one. `scenario/smalldisk_test.go` now does. It fails with the timer.

## Options

| Option | |
|---|---|
| Leave the waits out of the timer | It still guesses. A copy of an hour would wait ten hours after the retention was set. Not built. |
| Break off, and ask for a new snapshot, every few seconds | Each transfer may take a few frames of the reserve, so this would use it up. Not built. |
| Have the source state its size | Its estimate counts the segments that the asker's own snapshot pins, and rows that await a compaction. Not built. |
| **Ask the sources how far they have swept** | Chosen. It is exact: a new copy can be smaller only if a source has swept past the snapshot. |

The position already travelled with each frame of rows. Now it also comes with the offer, which a waiting copy asks for every five election time-outs.
A source of the first release sends none there, so a copy starts again only once a source has been upgraded.

Under a standing retention the sources always sweep on. So before its n-th new start a copy rests n-1 times as long as it has worked, and ten times at most.

## Found on the way

The disk is measured every 20 ms, and in the simulator a copy took 40 MiB between two measurements. It now waits for the next once it has taken an eighth of the reserve.
