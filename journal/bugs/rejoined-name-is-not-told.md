# A name that joined again after a restore was not told of the loss

Status: fixed

## Who found it

A review, by reading. No release had it.

## How it showed

An appliance joined after the backup, and committed. The cluster was restored without that join. The appliance joined again, as the manual says, with a token that was made after the restore.
Without its state directory, it then read the older version, with exit 0.

## Cause

A token spared its names the notice of every earlier loss, since a name that the register lacks was taken for a new one. A restore can shorten the register.
`enroll` guards against that until the admin has confirmed the access. Nobody can join before that confirmation, so the same guard would not have helped.

## Fix

The register notes whether its log has a restore whose access was not proven. From then on, a node records each new token without a loss to spare. A rehearsal is exempt, since it has none of the old clients.

The other option was for `join` to say that it replaces a profile. That misses an appliance which has lost its profile too, and gives one key two identities under one token.

## Test

`e2e.TestANameThatJoinsAgainIsToldOfTheRestoreThatLostIt`

## Cost

On such a cluster, appliances that really are new are told too, until an admin runs `acknowledge --all`. That was already so for the tokens from before a restore.
