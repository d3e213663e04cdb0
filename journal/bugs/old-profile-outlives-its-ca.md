# An appliance whose profile is from a replaced CA can be shut out

Status: open

## Who found it

A review of the journal.

## How it showed

A joined appliance took the new CA, and went back to an earlier snapshot after the old CA was retired, or stayed off from then until that. It was refused.
A restore between `keys ca rotate` and `keys ca retire` also refuses the enrolled appliances that have no new profile yet.

## Cause

The first trusts only a CA that counts no more. For the second, the restored nodes have only certificates of the new CA, which an old profile can't verify.

## What was tried

Joined appliances [now survive such a restore](restore-during-ca-replacement.md), and [a lost reply](renew-hides-appliance-from-ca-retire.md).
Independent testing showed the same for a read-only profile whose state directory is emptied, as the manual advised after a forged proof. That step now keeps the renewed certificate.

The snapshot has the same bytes as a stolen copy of the old profile, which the retirement must refuse. Moving an enrolled key to the new CA without the admin would do that for a stolen one too.

## Test

`e2e.TestAnApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced`

## Cost

Each such appliance needs a new profile.
