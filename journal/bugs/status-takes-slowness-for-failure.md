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

An anchor sends its Hello without waiting for its disk. After a late answer its peer dials again at once, and reports it only if that fails, or if the wait has doubled five times. The report says that the try failed or timed out.

## Test

`scenario.TestStatusBlamesNoWorkingShardOrLinkOnSlowDisks`, with syncs of 1, 3 and 5 s. As an expected failure it asked for a status without any problem, which would let `--strict` pass on doubt. It now asks that no link is blamed, and that each shard serves or is unknown, unless the lead really was vacant.
Also `scenario.TestStatusHasNoDoubtOfAShardWithoutAMajority` and `page.TestHeadlineTellsSilenceFromRefusal`.

## Cost

By reading, a link between anchors that starts to drop packets shows one dial's time-out later, which is normally 2 s. One that passes handshakes and no greeting shows after a minute or two.
