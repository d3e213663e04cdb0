# `resume` called a long record unreachable, and offered to start a cluster that a restore had replaced

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

With 1,204 entries in a bucket that answered each request in 300 ms, `resume` gave up after 10 s, and offered a token that went without the record. A restored cluster's first start, which never goes without it, refused every time.

## Cause

The whole reading had a third of `--timeout`, and the record only grows.

## Fix

Each wait for a place has a limit, and no reading has one. For other commands, each answer of the place starts `--timeout` afresh.

## Test

`e2e.TestARecordIsReadForAsLongAsItsPlaceAnswers`.

## Cost

`resume` can take longer than `--timeout` while the record or an archive keeps answering.
