# A restore without the old anchors ends a healthy appliance's key for a replacing token that nobody has used

Status: open

## Who found it

Independent testing, on release 0.6.

## How it showed

An admin made a replacing token, and never used it. The cluster was lost with its anchors, and restored. The appliance was told that it had been revoked, and the plan had not named it.

## Cause

Nothing that is left can show whether the token was used after the source was made. If it was, the old key may be a thief's, so the restore ends it.

## Fix

The plan now names those appliances. Each joins again, with that token or a new one.

Keeping the keys until `clients --confirm` would not settle it. An admin knows which names she has revoked, but not which tokens a technician has used, and the default would undo a replacement.

## Test

`e2e.TestARestoreKeepsTheKeyOfANameWhoseReplacingTokenWasNeverUsed` is expected to fail.

## Cost

None.
