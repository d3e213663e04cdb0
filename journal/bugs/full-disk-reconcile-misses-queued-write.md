# On a full disk, `reconcile` missed a write in the gateway's socket

Status: fixed

## Who found it

Independent testing of the fixes.

## How it showed

A dead program's write committed after `reconcile` had said that none could.

## Cause

An `Open` that can't store its mark waited only for writes under way, and a request in a socket is not yet one.

## Fix

Such an `Open` also waits while any gateway uses the directory.

## Test

`ledgerlock.TestAnOpenOnAFullDiskIsRefusedWhileAGatewayRuns`.

## Cost

On a full disk, `reconcile` fails until room is made, or the gateway is stopped.
