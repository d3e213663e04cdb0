# Two restores that overlapped both made a cluster if the record was lost

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

Two admins restored after the loss of a site, each with `--record-is-lost` and the same place. Both exited 0, both clusters started, and each signed its own version 2 of an object.

## Cause

`Record.Begin` listed the place again, and took the next free series, which hid whatever had been begun since the plan.

## Fix

`Begin` goes on from the listing of the plan's own reading. Two sources may name different series, so it creates the first entry of every series on the way to its own, and two admins meet at the first. `record restart` does the same.

A finished restore whose series is below another source's mark looks like an old copy of the record. So a restore reads such a remnant too. It looks for its machines, names its cluster, and keeps its revocations.

## Test

`rescue.TestOfTwoRestoresThatEachFindTheRecordLostOneServes` and `e2e.TestARestoreWithoutItsRecordFindsAClusterThatAnotherHasMadeInThatPlace`.

## Cost

A record that is begun again in an empty place has one more object for each earlier series. Restores that name different places still share nothing.
