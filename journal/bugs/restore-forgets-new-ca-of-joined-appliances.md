# A restore from before a replacement of the CA shut out every joined appliance

Status: fixed

## Who found it

A review, on real processes. No release had it.

## How it showed

The CA was replaced and retired, and the cluster was then restored from an earlier backup, with the newest `ca.register/`. `clients` listed every appliance, so the admin confirmed the access.
Each appliance was then refused, and told to join again.

## Cause

The access log records a joined key again when it renews under the new CA. No command of the replacement brought the admin's copy of that log up to date.

## Fix

`keys ca retire` does so, which is after every appliance has renewed.

The other option was to renew a certificate of the new CA by the key's record under the old one. That would let a key outlast the retirement.

## Test

`e2e.TestARestoreFromBeforeAReplacementOfTheCAKeepsTheJoinedAppliances`

## Cost

None. A restore between the rotation and the retirement [was fixed later](restore-during-ca-replacement.md).
