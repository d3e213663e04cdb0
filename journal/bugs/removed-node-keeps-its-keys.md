# A removed node's folder keeps the root keys, and its signatures verify

Status: open

## Who found it

A review of the journal.

## How it showed

After `node remove`, the CA still accepted the node's signer. Its folder still had `root-keys`.

## Cause

Proofs verify offline, by the CA alone. The node's genuine proofs must stay valid, and its key can sign any date, so nothing tells them from later ones.

## What was tried

Deleting `root-keys` [could lose a shard's last copy](secrets-stay-exposed.md), and no code runs on a node that was stolen. `status --strict` fails until the folder is destroyed or the root key is changed. Only replacing the CA ends the signer.

## Test

`e2e.TestARemovedNodesSignerCountsNoMore` is expected to fail.

## Cost

None.
