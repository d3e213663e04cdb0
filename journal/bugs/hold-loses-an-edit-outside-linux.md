# Outside Linux, the agent could overwrite an edit that followed `local hold`

Status: fixed

## Who found it

A review of the journal.

## How it showed

`local hold` returned while the agent was writing a version, as in [the same bug on Linux](hold-loses-an-edit.md).

## Cause

That fix used a lock on one byte of a directory, which only Linux keeps across the directory's syncs.

## Fix

Elsewhere the agent takes a shared `flock` on the whole directory for each step, and `local hold` waits until it can take an exclusive one.

## Test

`agent.TestNothingIsWrittenOrStartedOnceAHoldHasReturned` runs with both kinds of lock. It was run only on Linux.

## Cost

Outside Linux, the agent waits while another program has an exclusive `flock` on the file's directory.
