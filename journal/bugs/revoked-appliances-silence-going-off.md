# Revoked appliances silenced the alert for a fleet that goes off

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

With 3 of 40 revoked, 5 went off, and nothing fired.

## Cause

The rule compared the most that had been online with all that are not off.

## Fix

It compares the same sum at both times.

## Test

`packaging/fleet-alerts_test.yml`

## Cost

None.
