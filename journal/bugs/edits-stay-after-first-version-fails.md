# After a first version had failed, edits stayed, even after `local release`

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

The agent put the factory's file back after its first version. A technician held, edited and released it, and the edit stayed.

## Cause

The agent left a file with no version alone on purpose, while the manual made no such exception.

## Fix

The exception is gone. The agent keeps whatever it has gone back to.

## Test

`agent.TestTheFactorysFileIsKeptAgainstEditsOnceAFirstVersionHasFailed`, which replaces a test of the opposite.

## Cost

Such a file now needs a hold before an edit, like any other.
