# After an accepted loss, resume refused an intact cluster

Status: fixed

## Who found it

Independent testing of the anchors.

## How it showed

A shard's loss was accepted while one of its nodes was down. The anchors rebooted, and a client showed a proof from the old shard. `resume` said that the shard had gone back, and no flag overruled that.

## Cause

It asked whether a shard had been dropped only if no record named it. The absent node's record still did.

## Fix

A dropped shard is skipped, whatever the records hold.

## Test

`resume.TestWhatShowsARollback`.

## Cost

None.
