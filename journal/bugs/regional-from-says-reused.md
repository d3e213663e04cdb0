# A regional run with `--from` called the same contents reused

Status: fixed

## Who found it

Independent testing of the clients.

## How it showed

An admin gave two canaries their files with `--from`. A regional profile ran the same ID and directory on a third object, and got exit 5: "the ID belongs to a rollout of other contents".

## Cause

With `--from`, `earlierUses` took every commit on an object that the run did not name for one of other contents, without comparing.

## Fix

`internal/client/fleet/unrecorded.go` compares each commit with that object's file. If they match, or if there is no file to compare, the run refuses with exit 1 because it can't read the record, as a run with one file does.

## Test

`scenario.TestARegionalRunFromFilesSaysReusedOnlyOfOtherContents`

## Cost

A run with no record reads one more file for each such commit. The time was not measured.
