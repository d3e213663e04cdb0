# A live disk keeps keys under a root key that has been given up

Status: fixed

## Who found it

A review of the journal.

## How it showed

After `keys root use`, the old root key still opened a generation's key in a node's data directory.

## Cause

The rows are wrapped again, but log segments and uncompacted tables keep their earlier values.

## Fix

Each node empties and deletes every segment from before the change, and compacts each store's keys. It records both, and the status says what is left ([evacuation](../evacuation.md)).
The blocks of deleted files may still hold the keys, and the command says so.

## Test

`e2e.TestNoLiveDiskKeepsAKeyUnderARootKeyThatWasGivenUp` and `scenario.TestAChangeOfTheRootKeyLeavesNoOldWrapsWhateverIsPutBack`. The simulator searches the files of each node that says that it is purged.

## Cost

The contents that a node's log holds are written once more.
