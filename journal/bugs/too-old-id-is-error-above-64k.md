# A too-old ID was an error for large contents

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

A retry with an ID below the floor exited 4 up to 64 KiB, and 1 with "nothing was sent" above that. Every `Update` got the error too.

## Cause

Those writes look the ID up first, and a failure before anything is sent was always an error.

## Fix

A write whose ID is too old to tell ends `Unknown`, whether or not it has sent anything.

## Test

`ledgerlock.TestATooOldIDIsUnknownForEveryKindOfWrite`.

## Cost

None.
