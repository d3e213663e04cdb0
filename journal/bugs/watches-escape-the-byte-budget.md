# One client's watches took gigabytes, and stalled other clients' watches

Status: fixed

## Who found it

Independent testing of how nodes serve requests.

## How it showed

9,600 watches of objects with 1 MiB heads took a node to 5.8 GiB. Another client's watch waited 7 s.

## Cause

The read that answers a watch is the node's own, so the byte budget did not see it. Each shard could have 256 under way, from one queue for all clients.

## Fix

Each read is charged to the name of one of its watchers, at about the size of that name's latest replies (`internal/server/watch/reads.go`). A name may have 4 MiB under way and the node 64 MiB, and names take turns. Each shard always has room for one read, so that a silent shard stops no other.

The charge is an estimate, and at first a name whose replies had been small could start 128 reads of 1 MiB before one corrected it. So a read that starts beside others now tells the leader that it has room for four times its charge. Contents that don't fit are left out, and read again for a charge of 1 MiB. A leader of an earlier release ignores that limit.

## Test

`TestOneNamesLargeReadsAreBoundedAndHoldUpNoOther` and `TestSmallRepliesBuyANameNoBurstOfLargeOnes` in `internal/server/watch`. On real processes the node now reached 213 MiB, and the other watch took 20 ms. With 300 small heads and then 300 large ones, the leader's peak rose by 23 MiB, where it had risen by 126 MiB.

## Cost

One name has at most 128 reads under way on a node, beside one for each shard, where it had 256 for each shard. The effect on a name that watches very many busy objects was not measured. Large contents that follow small ones may be read twice.
