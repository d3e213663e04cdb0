# A regional revert of a revert skipped a deleted object

Status: fixed

## Who found it

Independent testing of the clients.

## How it showed

An admin's revert restored one object and deleted another again. A regional profile reverted that revert, reported 1 of 1 and exited 0. The deletion was still the second object's head.

## Cause

A deleted object or a report counted only if a readable record listed it, or a notice lay beside it. The region can't read the admin's record, and a revert gives no notice.

## Fix

For a profile that may not read everything, `show`, `abort` and `revert` also ask the deleted objects and the reports that no readable record of a rollout covers (`unlisted` in `internal/client/fleet/survey.go`). They count those on which the ID has committed, or may have. Notices would not have helped with the reverts that earlier releases made.

## Test

`scenario.TestARegionalRevertUndoesAWiderRevertsDeletions`

## Cost

One more call for each such object. The time was not measured.
