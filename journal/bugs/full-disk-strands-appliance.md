# A version that filled the disk was never taken back

Status: fixed

## Who found it

Independent testing, with a hook that filled a small file system. No release had it.

## How it showed

The agent kept the bad file, and reported nothing, for as long as the disk was full.

## Cause

Counting a run, going back and reporting each had to write a new file first.

## Fix

A run that can't be recorded counts as failed. Going back does not wait for the record, which names the good contents already.
If there is no room for the file, the good copy itself is renamed into its place. Reports keep their intents in memory, since each start fences those of the last.

| Not chosen | Why |
|---|---|
| A spare file that is freed when needed | Whatever fills the disk takes that space too. |
| A hard link to the old file | A program that watches the file would no longer be told that it was replaced. |
| A copy beside the file | A program that reads the whole directory would load it. |
| Writing over the file | It is not atomic. |

## Test

`agent.TestAVersionThatFillsTheDiskIsTakenBack`

## Cost

It did not help if the state directory was on another disk, until [the copy moved beside the file](agent-copies-contents-to-its-state.md). A rejection could also [be forgotten](full-disk-forgets-rejection.md).
