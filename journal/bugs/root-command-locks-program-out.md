# A command that ran as root took a program's state directory away

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

After a few commits under `sudo`, `intents.log` belonged to root, and every call of the program failed with "permission denied".

## Cause

A rewrite made the new log as its caller.

## Fix

Root gives each file that it makes there to the directory's owner or, in a directory of its own, to the old log's. It does so through the open file, before a new log has its name. A log that root has taken goes back at its next rewrite as root.

## Test

`intent.TestRootLeavesItsFilesToTheDirectorysOwner`, which needs root.

## Cost

None.
