# A restore that never started decided the next one's floor, root key and revocations

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

An admin restored, did not start that cluster, and restored again from a better source, as the manual allows. The second plan:

- forgot the old anchors' ceiling on IDs, and did not say that it trusted the clocks, so an ID that had committed was later signed `closed`;
- went back to a root key that its source had replaced;
- kept the first restore's ending of a healthy appliance's key, though its source proved the token unused.

## Cause

The last claim in the record passed for the last cluster. Its nodes counted as vouched for, since they had anchored nothing, and its changes were the latest of the access log.

## Fix

`State.Served` gives the record as the last cluster that may have served has left it. A claim says which of its changes are its own choices, and keeps what the old anchors have shown. See [the design](../restores-that-never-started.md). If two logs that have parted each name a root key, the restore asks.

## Test

`rescue.TestARestoreThatNeverStartedWeakensNoLaterPlan`, and `TestARestoreAsksForTheRootKeyIfTwoLogsThatHavePartedEachNameOne`.

## Cost

A claim grows by about 100 bytes for each old node. After an unstarted restore by release 0.6, which recorded none of this, the next plan says that it trusts the clocks unless the old anchors still answer, and keys that the first has ended stay so.
