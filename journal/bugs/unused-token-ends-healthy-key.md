# A restore without the old anchors ends a healthy key for a replacing token that nobody used

Status: open

## Who found it

Independent testing, on real processes.

## How it showed

A replacing token was open, and the cluster was lost with its anchors. After the restore the appliance was told that it had been revoked. The plan names it, and it can join with that token or a new one.

## Cause

No admin sees a join, so the record may lack it. The restore can't tell this appliance from one that has been replaced, and may be stolen.

## Why it is open

No witness of the join is left, so only an admin's word could keep the key. Ending the keys at `clients --confirm`, but for those whose tokens have been revoked by then, was considered and not built. It would take a revocation for the word that the token was never used, and so revive a stolen key when an admin revokes a spent token.

## Test

`scenario.TestARestoreKeepsTheKeyThatAnUnusedTokenWasToReplace` is expected to fail.
