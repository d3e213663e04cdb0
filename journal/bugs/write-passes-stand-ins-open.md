# A running write committed after `reconcile`, if a stand-in directory had taken the `Open`

Status: fixed

## Who found it

It was what remained of [an `Open` that its directory had lost](lost-directory-hides-open.md). Independent testing showed it on real processes.

## How it showed

A `commit` waited in an outage. Its state directory was moved aside, `reconcile` ran at that path, and the directory was moved back. The write then replaced a newer version.

## Cause

The stand-in had another identity, and left no trace in the write's directory. So its `Open` looked like that of another machine.

## Fix

A running write shows its identity under its path, outside the directory. An `Open` [takes a fence for each identity that it finds there](../proof-that-an-open-has-ended.md).
At first that went by the path's spelling alone, and independent testing got past it through a symbolic link. The path without links, and its entry in its parent, now count too.
That needs the same root directory in both processes, as [the manual](../../docs/internals/client.md#opens) says.
Other systems at first had no tags. They now lock a number in a file in the user's cache directory, with the calls that the state directory's own locks use. A file for each write would have needed cleaning up after a crash. That code's tests run on Linux, and it has not run on macOS or Windows.

## Test

`intent.TestAStandInsOpenStopsTheWritesOfEachDirectoryThatWasAtItsPath` and `host.TestATagIsFoundHoweverItsPathIsSpelled` on real files, and `intent.TestEveryShortOrderOfWritesAndOpens`.

## Cost

A process with writes under way holds one more file.
