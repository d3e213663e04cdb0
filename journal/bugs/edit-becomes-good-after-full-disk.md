# After going back on a full disk, the agent could take an edit for the good contents

Status: fixed

## Who found it

The agent's seeded test, seeds 201 and 1002.

## How it showed

Going back had used up the copy. The file was edited while no agent ran, and the next bad version went back to that edit.

## Cause

The agent could not rule out that its record was from a snapshot, and that the file held a later version.

## Fix

A mirror beside the file with the record's serial number rules that out, so the agent fetches the good version.

## Test

`agent.TestAnEditIsNotTakenForALaterVersionWhileTheMirrorVouchesForTheRecord`

## Cost

None.
