# If every disk was very slow, `status` called working shards and links broken

Status: fixed

## Who found it

The tests of real processes, on a machine whose syncs took seconds.

## How it showed

With syncs of 2 s on nodes and anchors, `status` said that a shard "commits nothing", and that anchors "can't reach" each other. Commits went on.

## Cause

A status waits at most 6 s for a shard's writes, and took silence for failure. An anchor answers greetings only between its writes, so a slow one missed its peers' time-outs.

## Fix

A shard whose probe gets no answer in time is unknown, in the text, in the JSON and on the page. So is one for which the router gives up although a replica leads. `status` still fails. A longer wait was rejected, since a status must answer within its time-out.

An anchor now says only what it knows: that its last try to reach a peer failed or timed out.
A first fix also kept quiet about a peer that took the connection and answered late. That was undone, since by reading `--strict` could then pass for a minute or two beside a link that lets no greeting through.

## Test

`scenario.TestStatusBlamesNoWorkingShardOrLinkOnSlowDisks`, with syncs of 1, 3 and 5 s. As an expected failure it asked for a status without any problem, which would let `--strict` pass on doubt. It now asks that no link is stated to be cut, and that each shard serves or is unknown, unless the lead really was vacant.
Also `scenario.TestStatusHasNoDoubtOfAShardWithoutAMajority` and `page.TestHeadlineTellsSilenceFromRefusal`.

## Cost

None. On such disks `status` still fails, since doubt passes no gate.
