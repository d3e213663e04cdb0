# Anchors that were put back hid a later set from a restore

Status: fixed

## Who found it

A review of the journal.

## How it showed

A restore retired anchors whose disks were from a snapshot, and took that for proof that the old cluster had ended. Nodes on a set that was added after the snapshot could serve on.

## Cause

The absence of another set from the anchors' records counted as evidence, even if the anchors were cold.

## Fix

Only a warm majority of each set proves the end. Otherwise the restore needs the admin's word.

## Test

`e2e.TestAnchorsThatWerePutBackDoNotProveThatThereIsNoOtherSet`.

## Cost

After most of the old anchors have rebooted, a restore needs `--old-cluster-is-off`, and its two minutes.
