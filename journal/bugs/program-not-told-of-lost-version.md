# A running program was not told of its lost version if another process acknowledged the loss

Status: fixed

## Who found it

Independent testing of the gateway and of the TypeScript client.

## How it showed

A restore lost a version that a running program had confirmed. Another process on its state directory acknowledged that, and committed. The program then read other contents under its own version's number, with no error.

## Cause

Both clients replaced their proof with whatever the directory had. The shard so never saw the lost head. The gateway also counted as a command, which is not told of a loss that has been acknowledged.

## Fix

A program keeps a proof that another process's record would take away, until the shard has judged it. That also holds if the directory was wiped in between. Calls that were under way when the first was told are told too.
TypeScript's `acknowledgeLoss` now forgets only proofs from before the loss, and may be repeated by each call that got the error. It used to throw for the second.

## Test

`ledgerlock.TestAProgramIsToldOfItsLostVersionWhateverAnotherProcessHasStoredSince`, and two tests of losses in `clients/typescript/test/cluster.test.ts`.

## Cost

One or two more round trips for each such object. A TypeScript client makes one whenever another process has moved a head by more than a version.
