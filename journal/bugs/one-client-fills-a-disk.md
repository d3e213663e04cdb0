# One client can fill a disk, and a restart forgets its growth

Status: open

## Who found it

A review of the journal.

## How it showed

A client that had used up its day's growth committed again after the node had restarted. Without a retention, the default growth fills a disk in about eight days.

## Cause

Growth is a rate, which the leader counts in its memory. No store knows how many bytes of history each client has.

## What was tried

Nothing is changed. Starting every account as used up would refuse honest clients after each failover. A default that shrinks with the free space only delays the day, and refuses the whole fleet with the culprit.
A fix needs each client's stored bytes in the replicated state, through splits and retentions, which is a new format of the store.

## Test

`e2e.TestAClientsGrowthOutlastsARestart`

## Cost

None.
