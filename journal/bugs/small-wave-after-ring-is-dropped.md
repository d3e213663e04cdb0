# A numbered wave after a ring was dropped

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

With `'ring=canary;2;100%'`, and hotfixes on two of three canaries, the change went from one object to all.

## Cause

The number was compared with the ring's size, which counts objects that can't commit.

## Fix

A number applies once the rings before it have ended, and is compared with the commits.

## Test

`scenario.TestANumberAfterARingCountsTheObjectsThatHaveCommitted`

## Cost

None.
