# A first commit took an interrupted rollout's intent for its own

Status: fixed

## Found by

Independent testing of the connectors.

## How it showed

A rollout was interrupted, and finished from another machine. Much later, `commit` of the same file to one of its objects exited 0 with the rollout's old receipt, and changed nothing.

## Cause

Intents had no owner, so a line resumed any with its object and contents. Those of the gateway and of a program counted too.

## Fix

Each intent now [names its owner](parallel-expect-commits-both-win.md): a program, a commit or delete line, or a caller that goes by IDs alone. A caller resumes only its own kind's. An intent of an older release has no owner, and anyone may resume it as before, since a line that is repeated across an upgrade would otherwise commit twice.

## Test

`ledgerlock.TestTheIntentsOfRolloutsAndGatewaysAreNobodysRepeat` and `ledgerlock.TestAnIntentWithoutAnOwnerIsAnyones`.

## Cost

That of the new record. An interrupted rollout of an older release can still mislead a line, until `reconcile` has dropped its intent.
