# A change of the root key left the keys that it had wrapped in use

Status: fixed

## Who found it

A review of the manual's defaults.

## How it showed

After `keys root use`, commits were still sealed under two generations that a thief of the old root key could unwrap, until the admin reached a later step of the manual.

## Cause

The command only wrapped the keys again.

## Fix

It ends with two rotations, 2 s apart, and a new key for the issuer. The first attempt was one emergency rotation, which closed a request of each writer in `e2e.TestRootKeyChangesUnderLoad`. The second listed both rotations in the admin log, as if the admin had asked for them. They now count as scheduled ones.
It does not retire the issuer's earlier keys, and names that command: with the default grace, retiring shuts out every appliance whose first certificate has expired and that has yet to renew.

## Test

`e2e.TestAChangeOfTheRootKeyReplacesTheKeysThatTheOldOneWrapped`.

## Cost

The command takes 2 s more, and a request that is in flight for longer than that is closed.
