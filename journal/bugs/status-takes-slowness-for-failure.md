# If every disk is very slow, `status` doubted working shards and links

Status: fixed

## Who found it

The tests of real processes, on a machine whose syncs took seconds.

## How it showed

With syncs of 2 s on nodes and anchors, `status` said that a shard "commits nothing", and that anchors "can't reach" each other. Commits went on.

## Cause

A status waits at most 6 s for a shard's writes, and took silence for failure. An anchor answers greetings only between its writes, so a slow one missed its peers' time-outs.

## Fix

- A probe may take as many writes as the caller has time for, in place of 6 s. A caller that names no time still gets 6 s.
- An anchor that is waiting for its disk repeats its last answer to a peer's greeting. A peer that is filling still waits for a real one, so no rule of safety reads a repeat.
- `Status` keeps doubts apart from faults. If only doubts fail it, the command exits 4 with the code `unknown`. It says "not healthy" only if a shard or a replica has said so.

Rejected: giving every probe the caller's whole time. A status of a shard that is down would then take that long, and its probes would pile up at the router. So the wait still follows the asked node's own writes. If that node is quick and the others slow, a shard is unknown.
An earlier fix kept quiet about a peer that took the connection and answered late. That was undone, since `--strict` could then pass beside a link that lets no greeting through.

## Test

`scenario.TestStatusFindsAWorkingClusterHealthyOnSlowDisks`, with syncs of 3 s. As an expected failure it gave each status 10 s, which is less than a commit takes there. It now requires that such a status finds no fault, and that one with two minutes finds the cluster healthy.
Also `TestStatusBlamesNoWorkingShardOrLinkOnSlowDisks`, `TestStatusHasNoDoubtOfAShardWithoutAMajority` and `clustercmd.TestAFailedStatusSaysOnlyWhatItKnows`.

## Cost

None.

## A case that the fix missed

A node gives up a connection on which an anchor is silent for too long, and then dials again. A status in that moment called the anchor faulty, though one long sync was all that had happened.
It showed when another change gave the test's seed a new run. That problem now counts as a doubt too.
