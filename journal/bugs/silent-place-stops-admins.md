# A record or an archive that did not answer hung `resume`, and stopped `record restart` and `revoke --list`

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

On a mount whose server was down, `resume`, `revoke` and `enroll` never ended, whatever `--timeout` said. With a silent bucket, `record restart` could never succeed, and `revoke --list` never got past 10,000 names.

## Cause

The command's time-out stood in for the place's. A directory had no limit, since no context ends a system call. A bucket had the whole of `--timeout`, so nothing was left for the command.

## Fix

A directory's calls run on goroutines of their own (`place/detached.go`), and get the same limits as a bucket's. Each wait for the record gets half of `--timeout`. `revoke` revokes all names first, and records them once.

## Test

`place.TestEveryCallOfADirectoryThatHangsEnds` and `e2e.TestNoCommandHangsOnTheRecordsDirectory`.

## Cost

What is read from such a directory is copied once more. A backup's own directory, and a running archiver's, still have no limit.
