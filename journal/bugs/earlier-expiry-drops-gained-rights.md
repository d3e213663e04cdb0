# A renewal with more rights was dropped if it expired earlier

Status: fixed

## Who found it

Independent testing, by reading the code.

## How it showed

Only in a unit test. If the clock that dated a profile was ahead, the next process went without the rights that a renewal had brought.

## Cause

The later expiry was taken for the later certificate.

## Fix

The state directory's file is named after the certificate that it renews, so it counts if it adds rights to that one.
The profile itself still takes no such renewal, and its rule is unchanged: there the first certificate may be the later one, from an admin's `renew`, and [a client then gets its rights back](renewed-copy-loses-gained-rights.md).

## Test

`renewal.TestARenewalWithMoreRightsIsRecalledThoughItExpiresEarlier`

## Cost

Only programs with that state directory share such a renewal.
