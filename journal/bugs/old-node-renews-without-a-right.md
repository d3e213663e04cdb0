# A pipeline lost its right to plan rollouts if a node of 0.5 renewed it

Status: fixed

## Who found it

Independent testing.

## How it showed

During an upgrade, an old node renewed a profile that had `--rollouts`. After `finish-upgrade`, its rollouts were denied until its next renewal.

## Cause

The issuer of 0.5 does not know that right, and left it out.

## Fix

[No node of 0.5 runs beside this release.](../no-client-below-level-4.md) A profile that has lost the right already gets it back with `renew --self`.

## Test

`scenario.TestOnlyMachinesAndAdminsAreRefusedByTheirLevel`.

## Cost

None.
