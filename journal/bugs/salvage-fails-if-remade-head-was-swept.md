# With a contents retention, three bad blocks made a salvage give up a whole shard

Status: fixed

## Who found it

Independent testing of the operator's tools, by random damage.

## How it showed

One object's head, last record and last contents were damaged. The salvage held nothing of the shard, though 500 other objects could be read.

## Cause

The head was remade as the version before, whose contents the retention had dropped. The check of a copy requires contents for every head.

## Fix

`HeadMender` gives such a head a placeholder. It is doubtful anyway.

## Test

`scenario.TestASalvageKeepsAShardWhoseRemadeHeadWasSwept`.

## Cost

None.
