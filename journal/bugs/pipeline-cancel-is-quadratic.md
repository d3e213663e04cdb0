# A large pipeline took seconds to notice that its context had ended

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

50,000 writes that waited for the state directory took 10 to 13 s to end.

## Cause

Each searched the writer's two lists to take itself out.

## Fix

A save that gives up only marks itself, and the writer sweeps the lists once. The same case took 0.21 s, on a busy machine.

## Test

`intent.TestASaveThatGivesUpSearchesNoList`.

## Cost

None.
