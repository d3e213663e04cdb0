# `resume` ignored a loss or a revocation that the record had and the disks lacked

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

All hosts went back to a snapshot from before a `revoke` or an `accept-loss`. `resume` read the record, and offered its token. The revoked client then committed, a committed ID was signed `closed`, and a version that had been given up was the head again.

## Cause

`State.CheckStart` compared only the restore's tag and first starts.

## Fix

The node's plan says how far its map and the anchors reach, and `State.CheckReach` vetoes the word if the record has a later loss, a later or another change of access, or a later version of the map. The last covers what changes no access, such as a split.

That must never refuse an honest power cut. The record could get a change that the control group had committed and no node had anchored yet, so a node now gives out changes only once its anchors know of them. A part of the cluster may still serve, so the command asks the node again after it has read the record.

A rollback of all hosts with no admin's change after the snapshot, no archive and no client's proof still can't be seen. The evidence now says so.

## Test

`e2e.TestAfterSnapshotsOfEveryDiskTheRecordVetoesResume`, `adminrecord.TestMachinesThatLackAnythingOfTheRecordHaveGoneBack` and `adminapi.TestChangesForTheRecordAreSentOnlyOnceTheirMapIsAnchored`.

## Cost

A new field in the plan and one in an entry, both of which release 0.6 ignores. Reading the access log can wait for one write to the anchors.
