# A removed node resumed a cluster that had refused

Status: fixed

## Who found it

Independent testing of sites.

## How it showed

A site went off just after `anchor add`. The cluster moved to the new set and to new nodes, which were later put back from copies, so `auto_resume` refused. Then the old site got power. Its node gave the word, and a confirmed ID was signed `closed`.

## Cause

That node's map called the live set unused, and an unused set got the word with no look at the evidence. The node also asked only the nodes of its own map.

## Fix

`resume` gives no word to an unused set, since `node add` does. A set is in use if its records say so. The anchors report which nodes call them, and no word is given without the evidence of each of those. `auto_resume` also stops at a record of a node that the map lacks.
Refusing every map that is older than the records would have been simpler, but no admin could then resume once every node's disk had gone back.
Independent testing of this fix did the same with a removed node that still ran 0.4. Nodes now tell their anchors the feature level in use, and an anchor refuses the calls of any node below it (`anchor.TestANodeBelowTheLevelInUseGivesNoWord`).

## Test

`resume.TestASetIsInUseIfItsRecordsSaySo` and `TestTheEvidenceOfARunningNodeIsMissed`.

## Cost

While two running nodes can't reach each other, `resume` needs a third that reaches both, or one of them stopped.
