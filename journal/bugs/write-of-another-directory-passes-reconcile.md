# `reconcile` does not stop a running write that uses another state directory

Status: open

## Who found it

It is what remains of [a write that passed the fence](write-passes-reconciles-fence.md).

## How it showed

A `Put` that began before an `Open` is refused at its fence, tries again, and replaces a newer version. No request that was made before the `Open` commits, and every verdict is true.

## Cause

An `Open` stops running writes through a mark in its own state directory.

## Fix

None is possible without trusting clocks, or closing writes that began later. Take two runs with a client that has another directory, and is cut off while the `Open` is made. In the first, its `Put` begins just before the `Open`, and in the second just after it.
That client sends and gets the same messages in both, and so does the cluster. The second `Put` must commit, so the first does too. Nor can the `Open` wait for every such client, since one may be gone for good.

| Design | Why not |
|---|---|
| The shard remembers each name's last `Open`, and closes a write that did not know of it | It closes the second `Put` too, and the first write from every new directory. |
| The client compares the age of its write with that of the `Open` | A suspended machine's clock stands still, and that is the usual way for a write to outlast a `reconcile`. |

Processes that must stop each other's writes share a state directory, or write through a `Session`, which never takes another fence.

## Test

`ledgerlock.TestAnOpenStopsARunningWriteWithAnotherStateDirectory` is expected to fail.

## Cost

None.
