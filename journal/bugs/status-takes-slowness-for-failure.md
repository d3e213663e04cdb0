# If every disk is very slow, `status` doubts working shards and links

Status: open

## Who found it

The tests of real processes, on a machine whose syncs took seconds.

## How it showed

With syncs of 2 s on nodes and anchors, `status` said that a shard "commits nothing", and that anchors "can't reach" each other. Commits went on.

## Cause

A status waits at most 6 s for a shard's writes, and took silence for failure. An anchor answers greetings only between its writes, so a slow one missed its peers' time-outs.

## Fix

It no longer states the failures as facts, but still reports a working cluster as unhealthy.
A shard whose probe gets no answer in time is unknown, in the text, in the JSON and on the page. So is one for which the router gives up although a replica leads. `status` still fails. A longer wait was rejected, since a status must answer within its time-out.

An anchor now says only what it knows: that its last try to reach a peer failed or timed out.
A first fix also kept quiet about a peer that took the connection and answered late. That was undone, since by reading `--strict` could then pass for a minute or two beside a link that lets no greeting through.

## Test

`scenario.TestStatusFindsAWorkingClusterHealthyOnSlowDisks` is expected to fail. It was put back after a second reader found its replacement weaker.
That one, `TestStatusBlamesNoWorkingShardOrLinkOnSlowDisks`, shows what was fixed: no link is stated to be cut, and each shard serves or is unknown, unless a lead was vacant.
Also `scenario.TestStatusHasNoDoubtOfAShardWithoutAMajority` and `page.TestHeadlineTellsSilenceFromRefusal`.

## Cost

None. On such disks `status` still fails, since doubt passes no gate.
