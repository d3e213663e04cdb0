# An appliance whose profile is from a replaced CA can be shut out

Status: fixed

## Who found it

A review of the journal.

## How it showed

A joined appliance took the new CA, and went back to an earlier snapshot after the old CA was retired, or stayed off from then until that. It was refused.
A restore between `keys ca rotate` and `keys ca retire` also refuses the enrolled appliances that have no new profile yet.

## Cause

The first trusts only a CA that counts no more. For the second, the restored nodes have only certificates of the new CA, which an old profile can't verify.

## Fix

Joined appliances [now survive such a restore](restore-during-ca-replacement.md), and [a lost reply](renew-hides-appliance-from-ca-retire.md).
Independent testing showed the same for a read-only profile whose state directory is emptied, as the manual advised after a forged proof. That step now keeps the renewed certificate.

A joined appliance whose key has moved to the new CA now returns from its snapshot. We had thought that this would let in a stolen copy of the old profile, but a renewal keeps the private key, so such a copy is as good as the new one anyway. The client believes the new CA by the old one's endorsement, which is missing if the old `ca.key` was lost.

Three cases were left, and end by one rule: a listed key returns unless it was meant to end with the CA.

- A joined key that never moved may be an honest appliance's that was off, or a thief's. They look alike, so `keys ca retire` refuses until the admin says which to assume: `--keep-joined` or `--force`. The first also works later. We first let every such key return, which broke the promise that a stolen profile ends with its CA.
- An enrolled key may have been replaced because it leaked. So `renew` now adds to the new CA's list that it has certified that very key, and starts the online issuer if there is none. A client that may not renew gets the new CA with the expiry that it had.
- A CA's certificate keeps the endorsements of its predecessors, so a snapshot from before two replacements returns too.

Independent testing then found two lock-outs in a second replacement. A joined snapshot from before the first was refused until the second had ended, though its key was listed and the former CA still served. And the second list lacked each key that `--keep-joined` had kept and that had yet to connect, so it never returned. Both return now.

Keeping the admin's renewed certificates for the nodes to hand out would need no issuer, but would add about 500 bytes to the access log for each name, where the fact adds 16.

If the old `ca.key` was lost, nothing that the client can check tells the new CA from an impostor, so it needs a new profile.

## Test

`e2e.TestAnEnrolledApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced`, `e2e.TestAnApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced`, `e2e.TestAJoinedApplianceReturnsWhileTheCAIsReplacedASecondTime` and `issuer.TestOnlyTheFormerCAsListedClientsRenewAndOnlyThoseThatJoinedLeaveIt`.

## Cost

Retiring a CA no longer ends a stolen key that the admin has renewed. Revoking its name does.
