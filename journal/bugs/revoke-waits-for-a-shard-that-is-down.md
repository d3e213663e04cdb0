# `revoke` does not finish while any shard is down

Status: fixed, in that the command says what it knows

## Who found it

A review of the manual.

## How it showed

The command records the revocation, which the other shards enforce, and then times out.

## Cause

`revoke` promises that no node serves the name once it has returned. A shard that is down looks like one that is cut off with its nodes and still serves, so the command waits until each has committed the revocation. Names are hashed, so any prefix has objects in every shard.

## Fix

At its time-out the command exits 4, and names the shards that do not answer. The library returns `admin.ErrNotEverywhere`. A shard that returns takes the revocation by itself.

It can't succeed instead. Returning without the shard would break that promise. Only the anchors can reach such a shard: they would have to store the revocations' version, and refuse every node with an older map. That changes their protocol, and would stop a shard that is cut off from the control group for all of its clients.

## Test

`scenario.TestRevokeNamesAShardThatIsDownAsUnknown`.

## Cost

None.
