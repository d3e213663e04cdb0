# A restore ended a healthy key for a token that had ended with its CA

Status: fixed

## Who found it

The random test of routine acts, in 2 of 4 seeds, once it made replacing tokens.

## How it showed

A replacing token was made and never used. The CA was replaced, so `token list` showed `former_ca`. A restore without the old anchors, before the token's expiry, then ended the appliance's key.

## Cause

The restore counted every open token that was not revoked.

## Fix

It passes over a token that a new CA's list has ended. From feature level 5 on, the control group leaves out a replacing join that was judged before such a list, so no use can follow that.

## Test

`register.TestATokenThatHasEndedWithItsCAMayHaveReplacedNobody` and `control.TestAReplacementIsLeftOutOnceANewCAHasEndedItsToken`
