# A restore without the old anchors ends a healthy key for a replacing token that nobody used

Status: limit

## Who found it

Independent testing, on real processes.

## How it showed

A replacing token was open, and the cluster was lost with its anchors. After the restore the appliance was told that it had been revoked. The plan names it, and it can join with that token or a new one.

## Cause

No admin sees a join, so the record may lack it. The restore can't tell this appliance from one that has been replaced, and may be stolen.

## Fix

No restore can get this right by itself.

1. Take two runs with the same token. In the second, a spare has joined with it, and the old appliance has then been stolen.
2. A join needs no admin, so only the cluster knows of it. Once that is lost with its anchors, both runs have left the same backup and the same record.
3. In the second the old key must stay ended, so it ends in the first too.

Only an admin can know more, so `restore` now takes that as a statement. Its plan lists each such token, and `--token-is-unused ID` revokes the token and keeps the key. It refuses a token whose use the log has.
Taking any revocation of the token before `clients --confirm` for that statement would revive a stolen key when an admin revokes a spent token.

## Test

`scenario.TestARestoreKeepsTheKeyWhoseTokenTheAdminSaysIsUnused`, and `scenario.TestNoRestoreRevivesAReplacedKey` without the statement

## Cost

One more statement that can be false.
