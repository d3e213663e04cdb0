# An emergency rotation that plain ones overtook was not made, or was listed twice

Status: fixed

## Who found it

Independent testing of sites, and the independent record.

## How it showed

If two rotations got in first, `keys rotate --emergency` exited 0 with no emergency. If one did, the admin log listed a plain rotation by that admin as well.

## Cause

The command inferred an emergency from the generation's having risen by two. The control group listed every overtaken call.

## Fix

The node repeats the emergency until the keyring records one after the generation that the admin saw. From feature level 3, an overtaken try is not listed.

## Test

`scenario.TestAnEmergencyRotationIsMadeOnceHoweverManyPlainOnesGetInFirst` and `control.TestAnEmergencyThatTheScheduleOvertookIsNotListed`.

## Cost

None.
