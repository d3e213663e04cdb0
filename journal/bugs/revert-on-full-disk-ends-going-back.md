# Reverting a change that had filled the disk left the appliance on that change

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A version filled the disk, and failed its hook. Its revert arrived before the third failure. The agent kept the bad file, and only repeated that it could not write the revert.

## Cause

A new version replaced the trial as soon as it was admitted, before anything was written. The bad version's failures were forgotten, and the new one never had any.

## Fix

A version replaces the kept one only once the file has it. If the write fails, the earlier trial goes on, and the whole admission is tried again later. That also removed the state of a version that was admitted but unwritten.

## Test

`agent.TestARevertThatCannotBeWrittenDoesNotEndGoingBack`

## Cost

With `--confirm-within`, each try of a failing write tests the link again.
