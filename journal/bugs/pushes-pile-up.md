# A loop's queue of pushes had no bound

Status: fixed

## Who found it

A review of the journal.

## How it showed

On starved nodes it had reached 41,022 notices.

## Cause

A turn delivered only 64 pushes, so that they hold up no commit, however many more had come.

## Fix

A turn also delivers all that exceed 262,144.

## Test

`frontend.TestPushesThatComeFasterThanTheirShareOfATurnDoNotPileUp`.

## Cost

Beyond that bound, pushes delay calls.
