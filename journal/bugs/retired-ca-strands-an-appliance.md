# Retiring a CA shut out the joined appliances that were off, without a word

Status: fixed

## Who found it

The author of joining, by reasoning. No release had it.

## How it showed

An appliance was off from `keys ca rotate` until after `keys ca retire`. Both succeeded, and the appliance then needed a visit.

## Cause

The retirement counted only the clients that were connected.

## Fix

The access log records each joined key again when it renews under the new CA. `keys ca retire` now reads the log, and refuses without `--force` while a listed key lacks that record. `keys ca status` names those appliances.
A name that has been revoked, or enrolled under the new CA, does not count.

Letting such an appliance renew after the retirement was the other option. It trusts only the old CA, so the thief could pose as a node to it for ever, and a stolen profile would outlast the retirement.

## Test

`e2e.TestTheOldCAIsNotRetiredWhileAJoinedApplianceThatIsOffNeedsIt`

## Cost

Both commands read the whole access log while a replacement is under way. The log shows that a certificate was made, and not that it was stored.
So an appliance that loses that reply and then stays off, or goes back to an earlier snapshot, is still shut out.
