# A plain rotation that the schedule overtook was missing from the admin log

Status: fixed

## Who found it

Independent testing of the core.

## How it showed

With a period of 1 s and one node paused, none of ten calls of `keys rotate` was listed.

## Cause

The fix that lists an emergency only once took any rotation that skips a generation for one. An overtaken plain rotation looks the same.

## Fix

An emergency rotation says so in its call.

## Test

`control.TestARotationThatWasOvertakenBeforeItsNodeAskedIsListed`.

## Cost

None.
