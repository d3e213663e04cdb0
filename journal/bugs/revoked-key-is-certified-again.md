# A revoked or replaced key was certified again

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

`enroll --readmit --request` took the request of the revoked key. A replacing token took an enrolled key from `Join`, or from the `join` of 0.5. The key's thief was then served with the new certificate, which is no secret.

## Cause

The register had no public keys, so the command took `--readmit` as the admin's word.

## Fix

The register has a hash of each key that joins or is enrolled, and a node refuses one that has ended, for any name. For keys from before feature level 5, the first admin's commands go by its notes. See [the design](../ended-keys.md), and [the case that is left](unrecorded-key-is-certified-again.md).

## Test

`scenario.TestAKeyThatHasEndedIsCertifiedForNoName`, `scenario.TestATokenRefusesTheOldKeysThatOnlyItsAdminKnowsOf` and `e2e.TestEnrollCertifiesNoRevokedKey`

## Cost

Each enrolment adds 16 bytes to the access log, and each key takes a row of 40 bytes in every node's memory. An appliance whose name is revoked needs a new key to come back under another name, too.
