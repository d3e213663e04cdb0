# `renew` failed while a node listened and could not serve

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

With two of three nodes down, `renew` of a client and of a node's copy exited 1, and wrote neither. So it did while the admins' record was out of reach.

## Cause

The command took a node that listens for a cluster that serves.

## Fix

`renew` now changes only dates whenever its first call, or its look at the record, fails with anything but a refusal. It says so, with the cause. If no node listens it still skips that call, and so does not wait.

## Test

`e2e.TestRenewNeedsNeitherAClusterThatServesNorItsRecord`

## Cost

While a node listens and can't serve, it waits for one time-out first.
