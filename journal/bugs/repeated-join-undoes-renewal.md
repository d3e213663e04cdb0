# Running join again replaced a working certificate with an expired one

Status: fixed

## Who found it

Independent testing of the access rules.

## How it showed

An appliance had got more rights by renewing. A boot script's `join` then wrote the first certificate over that.

## Cause

`join` kept the stored certificate only if its `ClientKey` was equal, and that covers the rights.

## Fix

It keeps one that differs only by further rights, and expires no earlier.

## Test

`e2e.TestARepeatedJoinKeepsTheRightsFromARenewal`

## Cost

None.
