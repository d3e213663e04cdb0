# A node with a very small disk now and then fails to return after a retention

Status: open

## Who found it

The README's test command, on two cores of a busy machine.

## How it showed

A node with 48 MiB missed 160 commits of 1 MiB, and a retention then dropped them. In one run it passed `status --strict`, filled up again, and wrote nothing more. With a second node killed, its shard had no leader for 90 s.
In 64 repeats, it once had not freed half its disk after 90 s, and once had not caught up. The scene of [a history retention](history-retention-never-frees-full-node.md) also left one of three nodes full, in one run of two. No answer was wrong.

## Cause

It has not been traced. [Two](needed-follower-fills-its-disk.md) [earlier](copied-entries-fill-the-disk.md) bugs showed like this.

## Fix

None has been tried.

## Test

`e2e.TestOneNodeWithASmallDiskHoldsNobodyUpAndReturns` ends as an expected failure if the node does not return, or if the last commit fails while that disk is still over half full. No test shows it every time.

## Cost

That test can't tell this bug from a new one that keeps the node out. The scenarios in `smalldisk_test.go` still require a return.
