# A hook outlived an agent that was killed just as it began

Status: fixed

## Who found it

A run of the tests on a busy machine.

## How it showed

The hook went on after its agent had been killed.

## Cause

The agent told the watchdog the hook's process ID only after it had started the hook. That is by reading, since the failure came once.

## Fix

The new process tells the watchdog itself, before it becomes the hook.

## Test

`e2e.TestAHookEndsWithItsAgent`, which meets that moment only on a busy machine.

## Cost

One more start of the shell for each command.
