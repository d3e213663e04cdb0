# In a shared TypeScript state directory, one name acknowledged a loss for another

Status: fixed

## Who found it

Independent testing of the fixes. No release had it.

## How it showed

The second name read an older version than it had committed, with no error.

## Cause

The directory had one file of acknowledgement for the whole cluster.

## Fix

Each name has its own file.

## Test

The test of a restore in `clients/typescript/test/cluster.test.ts`.

## Cost

None.
