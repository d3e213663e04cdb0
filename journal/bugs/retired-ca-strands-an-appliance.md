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
A name that has been revoked, or has connected under the new CA, does not count.

Letting such an appliance renew after the retirement was the other option. It trusts only the old CA, so the thief could pose as a node to it for ever, and a stolen profile would outlast the retirement.

## Test

`e2e.TestTheOldCAIsNotRetiredWhileAJoinedApplianceThatIsOffNeedsIt`

## Cost

Both commands read the whole access log while a replacement is under way. At first the log showed only that a certificate was made, and [not that it had arrived](renew-hides-appliance-from-ca-retire.md).

At first they built the whole register from that log, within one time-out. They now keep only the joined keys, and the time-out starts afresh at each change that they read.
With a million enrolled names, 200,000 of them revoked and none joined, on two busy cores, `keys ca status` went from 3.6, 4.0 and 3.8 s in up to 370 MB to 0.75, 0.72 and 0.72 s in up to 68 MB. `keys ca retire` then took 1.1 s in 66 MB, and `keys ca rotate` 9.8 s in 446 MB.
A million joined names ran only in `BenchmarkStragglersAmongAMillion`, without a cluster, in about 300 MB. Ruling out each part of the CA's list by its ends took that from 7.3 to 4.9 s of processor time, in one run each.
