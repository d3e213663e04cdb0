# The gateway could not acknowledge the loss that its listing had reported

Status: fixed

## Who found it

Independent testing of the gateway.

## How it showed

A listing failed with `lost`, and named no object. Acknowledging on the program's own objects changed nothing, since they lay on other shards.

## Cause

The request acknowledged only what a read of its object met.

## Fix

The gateway keeps the loss that a listing has reported, and acknowledges that too. Acknowledging the cluster's latest loss instead would have reported a loss in every answer.

## Test

`e2e.TestAGatewayAcknowledgesItsListingsLossOnAnObjectOfAnyShard`.

## Cost

None.
