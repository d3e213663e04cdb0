# A readmission through a node of release 0.6 left a replacing token valid after the upgrade

Status: fixed

## Who found it

Independent testing, on real processes, before release 0.7.

## How it showed

A name was revoked, given a replacing token, and readmitted with fewer rights while a node of 0.6 answered. After `finish-upgrade`, the token's holder joined, got the old rights, and ended the readmitted key.

## Cause

[The first fix](readmission-leaves-replace-token-valid.md) had only the node that took the call end the token.

## Fix

The register also notes a readmission when it reads the log, and counts the name's unused tokens as revoked. The control group's decisions don't use that, so replicas of two releases still agree. A restore does not use it either when it asks which keys a lost join may have ended, since a node of 0.6 may have taken that join.

## Test

`register.TestAReadmissionEndsAReplacingTokenThatItDoesNotList`.

## Cost

None. A node that still runs 0.6 takes such a token, as that release always did.
