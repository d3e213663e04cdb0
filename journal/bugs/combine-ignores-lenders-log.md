# `backup combine` left a hole unfilled if the other backup had those commits only in its log

Status: fixed

## Who found it

Independent testing of salvages, by reading.

## How it showed

A receipt was damaged in the last copy. The other backup had its commit among the entries that its store had yet to take. The combined backup still lacked the receipt, and did not say that it could be had.

## Cause

A hole was filled only from rows. An entry has requests, and no verdicts.

## Fix

With `--root-keys`, `backup combine` decides those entries as `backup extract` does, and borrows the rows that result. Without the keys it names the entries under `NOT READ`, and asks for that flag.

## Test

`scenario.TestAHoleIsFilledFromTheEntriesWithWhichABackupEnds`.

## Cost

In that case the other backup's part is read twice more.
