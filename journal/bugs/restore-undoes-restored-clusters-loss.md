# A second restore undid a loss that the first one's cluster had accepted

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

Tuesday's backup was restored, and that cluster then accepted a loss from Monday's. Tuesday's was restored again with no refusal, and brought back IDs that could never commit.

## Cause

The check read only the losses of the source's own cluster, and what each restore had kept.

## Fix

It also reads the losses of every later cluster in the lineage, from the admin's copy of the access log and from that cluster's anchors. One that went back beyond its restore counts against the source.

## Test

`rescue.TestASourceIsRefusedIfARestoredClustersLossHasGivenUpItsEntries`.

## Cost

None.
