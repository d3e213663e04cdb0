# A salvage passed over a silent node, and flagged nothing

Status: fixed

## Who found it

Independent testing of backups and salvages.

## How it showed

The only node with a full copy was paused during a salvage. The command took an old copy, exited 0 and called it intact. Twenty confirmed objects were gone after the restore.

## Cause

The list of unread copies was made only from the offers that arrived.

## Fix

Every member without an offer is now named as `NOT READ`, with its reason. So is a store that was set aside and does not answer, a log whose end could not be fetched, and a peer that could not be asked for damaged contents.
The salvage does not wait for such a node, since it is often gone for good. The plan of `restore` repeats the lines.

## Test

`scenario.TestASalvageNamesANodeThatDoesNotAnswer` and `scenario.TestASalvageNamesAStoreThatIsAsideAndNeverOpens`.

## Cost

A salvage without some node now calls itself incomplete, even if that node had nothing more.
