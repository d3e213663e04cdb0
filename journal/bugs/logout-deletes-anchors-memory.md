# Anchors did not notice that their memory had been deleted

Status: fixed

## Who found it

Independent testing against the behaviour of other systems.

## How it showed

The files were unlinked, as systemd-logind does at a logout. Nothing warned, and a restart of the processes then needed `resume`.

## Cause

Writes to an open file succeed after it has been unlinked.

## Fix

An anchor lists the directory every second, and writes the files again if they have gone. If it can't, `status` says so.

## Test

`anchor.TestAMemoryThatIsDeletedIsWrittenAgain`.

## Cost

One listing of a directory on tmpfs each second.
