# `status --strict` passed while every anchor's certificate had expired

Status: fixed

## Who found it

Independent testing.

## How it showed

The anchors' certificates ran out, and the status showed each as `ok`. One was rebooted, and stayed cold, since its peers refused it.

## Cause

Only a node's expiry was checked. The nodes' connections to an anchor outlast its certificate.

## Fix

An anchor tells each node when its certificate ends, and one function judges nodes and anchors. The certificate of the handshake would not do, since it is still the old one after a renewal.

## Test

`e2e.TestAStrictStatusNamesAnExpiredAnchorUntilItIsRenewed`.

## Cost

None.
