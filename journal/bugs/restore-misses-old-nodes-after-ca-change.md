# `restore` missed running nodes whose certificates it could not verify

Status: fixed

## Who found it

Independent testing of the recovery tools. We found the case of a paused node while fixing it.

## How it showed

`restore` was given the profile from the time of the backup. The CA had been replaced since, and the old nodes still served at the profile's addresses. It wrote a second cluster, under the retired CA.

## Cause

Only a handshake that succeeded counted as a running node.

## Fix

A failed handshake now tells what the other end presented (`transport.HandshakeError`). A node's certificate that names this cluster counts under any CA.
So does an address that accepts the connection and then says nothing for 20 seconds, as a paused node does.

Counting every failed handshake would have let an unrelated service at a reused address block the restore. Another cluster, a rehearsal, and a load balancer that closes the connection don't count.

## Tests

`e2e.TestARestoreFindsOldNodesUnderAnotherCA` and `deploy.TestAPausedNodeIsASurvivor` failed before. `deploy.TestOnlyTheClustersOwnNodesAreSurvivors` checks the other direction.

## Cost

Something that accepts connections at an old address and never answers has to be stopped before a restore.
