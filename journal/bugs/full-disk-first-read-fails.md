# On a full disk, reads failed if the state directory did not exist

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

`get` exited 1 with "mkdir: no space left on device".

## Cause

A directory that could not be made counted as empty only if the disk was read-only.

## Fix

It does so on a full disk, or one over its quota, too.

## Test

`intent.TestAFullDiskWithoutTheDirectoryCanBeRead`.

## Cost

None.
