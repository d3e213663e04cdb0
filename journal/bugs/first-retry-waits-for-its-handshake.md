# A new client whose first call was refused waited about 3 s to repeat it

Status: fixed

## Who found it

`sim.TestANodeThatMissedASplitGetsTheChildFromItsPeers`, at 3 of 25 seeds.

## How it showed

A client started while a returning node had yet to hear of a leader. It reported "this node knows of no leader" at its deadline, though every shard had had one for most of that time.

## Cause

A handshake costs four tries, and [the bucket](../one-bucket.md) holds three. So the first retry on a new connection waited two gaps, or longer with less depth, also if the client had moved to a node that could serve.

## Fix

The price of a handshake includes one retry, unless the network has a queue.

## Test

That story, and `link.TestAHandshakePaysForOneRetry`.

## Cost

One more retry for each handshake. A call that is still refused after that waits for the bucket as before.
