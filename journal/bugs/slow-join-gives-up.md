# A slow join gave up at its first failed renewal

Status: fixed

## Who found it

`e2e.TestAnAgentRenewsAndItsSnapshotComesBackWithinTheGrace`, once, on a loaded machine.

## How it showed

`join` exited 1 with "its profile has expired: cannot renew the certificate", and "it makes no progress".

## Cause

The join took longer than the test's certificates last, so the command renewed. A join tries until its time-out, but that renewal had one try of 5 s.

## Fix

The renewal also goes on until the cluster decides, or the time is up.

## Test

`e2e.TestAJoinGoesOnRenewingAnExpiredCertificateAfterALostConnection`.

## Cost

None.
