# The agent overwrote a file that had just been held

Status: fixed

## Who found it

The independent record, with slow syncs. No release had it.

## How it showed

`local hold` returned while the agent was installing a version. The agent then renamed that version over the technician's edit, and ran the hook.

## Cause

The agent looked for a hold once, and made several syncs between that look and its rename, and another before its hook.

## Fix

A later look would only have narrowed the window. The agent now locks a byte of the file's directory, and then looks. `local hold` leaves its mark, and then waits until that byte is free. So one of them always sees the other.
An exclusive lock on the whole directory would have clashed with other agents, and with a state directory in the same place.

## Test

`agent.TestNothingIsWrittenOrStartedOnceAHoldHasReturned` begins a hold at each moment of a change.

## Cost

`local hold` waits for the agent's syncs. Only Linux has such locks, so other systems [needed another](hold-loses-an-edit-outside-linux.md).
