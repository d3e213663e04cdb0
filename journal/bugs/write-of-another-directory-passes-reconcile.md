# `reconcile` did not stop a running write that used another state directory

Status: fixed

## Who found it

It is what remained of [a write that passed the fence](write-passes-reconciles-fence.md).

## How it showed

A `Put` that began before an `Open` was refused at its fence, tried again, and replaced a newer version. Every verdict was true.

## Cause

An `Open` stopped running writes only through a mark in its own state directory.

## Fix

[The shard keeps each name's last `Open`](../opens.md), and turns back that name's writes which began before it.
This entry once rejected that for closing the first write from every new directory. It doesn't, since such a write counts from the first fence that it hears of.

## Test

`ledgerlock.TestAnOpenStopsARunningWriteWithAnotherStateDirectory`, and the scenes with the `Open` elsewhere in `ledgerlock.TestNoWriteThatBeganBeforeAnOpenCommitsAfterIt`.

## Cost

One write of the same name may be closed though it began after the `Open`, if nothing has told its process or directory of that.
