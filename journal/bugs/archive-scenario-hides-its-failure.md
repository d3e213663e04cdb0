# The archive's fault scenario panicked, and hid an earlier failure

Status: fixed

## Who found it

CI, under the race detector.

## How it showed

`invalid argument to IntN`, as it picked a follower to kill.

## Cause

The run had failed before its first follower started, so there was none. The panic took the output of that failure with it, and **its cause is unknown**. The first steps passed 37 times on a loaded machine, and the whole scenario four times.

## Fix

The scenario kills no follower once the run has failed, and so reports the cause.

## Test

None is new.

## Cost

None.
