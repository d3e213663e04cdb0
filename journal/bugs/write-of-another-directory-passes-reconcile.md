# `reconcile` did not stop a running write that used another state directory

Status: limit

## Who found it

It is what remained of [a write that passed the fence](write-passes-reconciles-fence.md).

## How it showed

A `Put` that began before an `Open` was refused at its fence, tried again, and replaced a newer version. Every verdict was true.

## Cause

An `Open` stopped running writes only through a mark in its own state directory.

## Fix

[The shard keeps each name's last `Open`](../opens.md), and turns back that name's writes which don't know of it. A write closes its ID if the shard had answered it before that `Open`.
A gateway answers 503, and so is always stopped. A command is too, if the shard has told it the fence within a second, before it reads its input.

What is left is a limit, which [the manual](../../docs/guarantees.md#limits-within-it) states. Take two runs of a library write with another directory, which is cut off while the `Open` is made. In the first it begins just before the `Open`, and in the second just after it.
The client and the cluster send and get the same messages in both. The second must commit, or a job with a new directory for each run would never commit again after one `Open`. So the first does too.
Only clocks could tell them apart, and a paused machine's clock may stand still. No request from before the `Open` commits, which is what `reconcile` says.

## Test

`ledgerlock.TestAnOpenStopsARunningWriteWithAnotherStateDirectory`, and the scenes with the `Open` elsewhere in `ledgerlock.TestNoWriteThatBeganBeforeAnOpenCommitsAfterIt`.

## Cost

A write that passes another directory's `Open` takes a round trip more.
