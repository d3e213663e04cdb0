# A running `Commit` was closed as `key_retired` without its one reseal

Status: fixed

## Who found it

A review of the design, and then the independent record.

## How it showed

Of 400 conditional writes that arrived during a second rotation, up to 59 were closed. The closures were true.

## Cause

The leader turned a request back only at admission, and a rotation could be applied after that. Both clients also took a copy with new wraps for the one reseal.

## Fix

From feature level 3 on, the log says that the client would reseal, and such a request is admitted again instead of being closed. The clients record the reseal itself.

## Test

`ledger.TestACommitThatWouldResealIsNotClosedByARotationBehindItsAdmission` and `scenario.TestNewWrapsDoNotUseUpACommitsOneReseal`.

## Cost

Three more bytes in the log for each conditional commit.
