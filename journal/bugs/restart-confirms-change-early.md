# An agent that restarted just after its hook confirmed a change that cut it off

Status: fixed

## Who found it

A review. No release had it.

## How it showed

The hook returned, and its change took effect seconds later. An agent that restarted in between connected at once, confirmed the version, and dropped the good one. The appliance was stranded.

## Cause

The wait of 5 s after the hook was made only by the process that had run the hook.

## Fix

Every wait for the link begins with those 5 s.

## Test

`agent.TestARestartJustAfterTheHookConfirmsNothingEarly`

## Cost

An agent that is stopped three times in a row within 5 s rejects a good version.
