# A restore from before a node's removal trusts that node again

Status: open

## Who found it

An independent test of which changes reach the admins' record.

## How it showed

After a backup, `node remove` disowned a node whose folder survived. The cluster was then restored from that backup, with its record intact. The new `ca.pem` verified a proof that the removed node had signed, and nothing in the plan said so.

## Cause

The [disowned names](removed-node-keeps-its-keys.md), and what is known of each folder, are in the map alone. The record has the access log, and a restore takes the rest from its source.

The names have two more gaps. No profile has them, so a client with an empty state directory trusts the thief if it dials that first. And after `keys ca rotate` only the new CA signs them, so a client with an old profile learns of no later removal.

## What a fix needs

The access log must carry each removed node's folder, `node remove` must fail unless the record has that, and the restore must add those nodes to its map and sign the list. The log's `removed_node` act will not do: it does not say whether the folder was destroyed, and disowning such a node would make its genuine proofs unverifiable.

## Test

`e2e.TestARestoreKeepsALaterRemovalsDisowning` is expected to fail.

## Cost

Take a backup after such a removal. Otherwise keep the earlier `ca.pem` for `verify`, and replace the CA. A client that had heard of the disowning keeps refusing the node.
