# A removal counted as finished, though the node's folder had the root key in use

Status: fixed

## Who found it

Independent testing of sites.

## How it showed

A root key was appended on every node while one was leaving. After `keys root use`, `status --strict` passed. It also passed over any removal from before feature level 2.

## Cause

The folder's keys were recorded only when `node remove` started.

## Fix

While a node is leaving, every node records its own root keys as held by that one. `keys root use` also looks in the removed nodes' folders beside the profile, for a key that came later.
A removal without a record is unfinished if the root key has never been changed.

## Test

`e2e.TestARootKeyFromWhileANodeWasLeavingCountsAsInItsFolder`, `e2e.TestARootKeyThatARemovedNodesFolderGotLaterFinishesNothing` and `admin.TestARemovalWithoutARecordIsUnfinishedWhileTheFirstRootKeyIsInUse`

## Cost

A key that is made during a removal does not finish it, even if the leaving node never got it. A key that no node has read by the dismissal, which takes about a second, counts as made afterwards.
