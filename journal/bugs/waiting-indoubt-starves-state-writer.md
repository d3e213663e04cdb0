# A waiting `InDoubt` kept its process's drops from the disk

Status: fixed

## Who found it

Independent testing of the clients and connectors. No release had it.

## How it showed

While a program waited in `InDoubt`, other processes could not lock the state directory. When it was killed, seconds after a verdict, that verdict answered a later change.

## Cause

The writer wrote drops and unlocked after 20 ms without work. Each poll of `InDoubt`, every 10 ms, began that wait again.

## Fix

Only a save begins it again (`internal/client/intent/writer.go`).

## Test

`ledgerlock.TestAWaitingInDoubtHoldsUpNoDropAndNoWriter`

## Cost

None.
