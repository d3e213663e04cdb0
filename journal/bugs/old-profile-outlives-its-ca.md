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

A joined appliance whose key has moved to the new CA now returns from its snapshot. We had thought that this would let in a stolen copy of the old profile, but a renewal keeps the private key, so such a copy is as good as the new one anyway. The client believes the new CA by the old one's endorsement, which is missing if the old `ca.key` was lost.

Two cases remain. A joined key that never moved stays out, since `keys ca retire --force` promises to deny it. An enrolled key is moved only by the admin, who may have replaced it because it leaked, and the register does not say whether it did.

Letting every listed key renew would readmit the stolen copies of profiles that the admin has replaced. A safe rule needs the fact that the admin has renewed that very key, and the register notes only names that connect under the new CA. A cluster without an online issuer could not answer either, unless it kept the admin's renewed certificates.

## Test

`e2e.TestAnEnrolledApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced` is expected to fail. `e2e.TestAnApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced` shows what was fixed.

## Cost

Each such appliance needs a new profile.
