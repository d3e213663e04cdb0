# The agent copied the file's contents to its state directory, which may be less well protected

Status: fixed

## Who found it

A review of the journal.

## How it showed

With the file on an encrypted disk or on tmpfs, the good contents and each version under check lay in plain text on the state directory's disk.
Going back also failed if the file's disk was full and the state was on another, or if the state was lost while the appliance was cut off. A state directory from an earlier trial made a cut-off agent install that trial's good version.

## Cause

What the agent needed for the file did not share the file's disk, and so neither its protection, its room nor its snapshots.

## Fix

The copies lie in a hidden folder beside the file, with a mirror of the record. Only the file's owner may enter it, and it exists only while it is needed. The check gets a symbolic link with the file's name.
A copy that release 0.4 left in the state directory is moved there, if the file fits its record.

| Not chosen | Why |
|---|---|
| Encrypting the copy | The key would need the same place, and going back would need room. |
| Hidden files with no folder | More programs load every file of a directory than descend into its hidden folders. |
| A permanent copy | Those programs would meet it at every start. |

## Test

`agent.TestTheStateDirectoryNeverHoldsContents`, `agent.TestGoingBackNeedsNoStateDirectory`, `agent.TestGoingBackNeedsNoRoomThoughTheStateIsOnAnotherDisk`, `agent.TestAStateDirectoryFromAnEarlierTrialUndoesNothingDuringAnOutage`, `agent.TestATrialOfRelease04GoesBackToItsCopy`

## Cost

A program that loads everything below the file's directory must skip the folder. A check must follow a link. If the file is on tmpfs, a reboot takes the copy with it, and the agent then needs the cluster.
