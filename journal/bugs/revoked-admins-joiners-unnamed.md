# Revoking an admin said nothing of those who had joined by its tokens

Status: fixed

## Who found it

A review of the manual's defaults.

## How it showed

`revoke` of an admin ended its tokens, and printed one line. The appliances that those had admitted stayed.

## Cause

Nothing looked for them.

## Fix

The command names them, with the command that lists each token's. They are not revoked, since an admin who leaves may have admitted a whole factory's.

## Test

`e2e.TestRevokingAnAdminNamesThoseWhoJoinedByItsTokens`.

## Cost

Revoking an admin whose tokens were used reads the whole register.
