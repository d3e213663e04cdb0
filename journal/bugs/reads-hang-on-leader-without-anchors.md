# A quiet leader that had lost its anchors kept the lead, and answered no read

Status: fixed

## Who found it

Independent testing of the storage.

## How it showed

`get` timed out until something wrote on that node.

## Cause

A leader gave way only if a write waited. A read waits for the anchors without writing.

## Fix

The time for which the oldest round of reads has waited for the leader's anchors counts like that of a write.

## Test

`scenario.TestAQuietLeaderThatHasLostItsAnchorsHandsOver`.

## Cost

None. On real processes the read was answered after 0.4 s, in one run.
