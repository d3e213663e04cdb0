# With one link down, `accept-loss` ended a shard that served

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

The link between the admin's node and a shard's leader was down, while clients of the other nodes went on committing. `accept-loss` said that the shard did not serve, and replaced it. A version that it had just confirmed was lost.

## Cause

The command took one node's probe for the truth.

## Fix

It also asks the node of each replica that it can reach for a probe of its own, and refuses if the shard, or a child that would be lost with it, serves there (`internal/operator/rescue/serving.go`). It refuses too if a replica leads and its node does not answer that.

If the admin can reach no node that can reach the shard, nothing tells that from a loss. The old replicas are then shut out before the new ones serve, as before.

## Test

`scenario.TestTheLossOfAShardThatServesElsewhereIsRefused`.

## Cost

The plan and the confirmation each wait for one more status, from all those nodes at once. That was not measured.
