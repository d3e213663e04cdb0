# Doubtful heads stopped rollouts, and agents' reports, for good

Status: fixed

## Who found it

An independent test of [doubtful heads](salvage-cannot-see-a-version-without-a-trace.md), before their release.

## How it showed

After a restore from a salvage that had lost the first block of heads, every rollout failed as `damaged`. One doubtful object failed a whole `rollout --from`, even with `--overwrite`.
An agent whose report lay in the range never reported again.

## Cause

A doubt covers names that don't exist yet, and ends only with a commit. The names of plans' roots sort first, and a root is read before it is made. An agent reads and opens its report before it writes.

## Fix

A doubt no longer covers plans and markers, whose readers already allow for whatever a loss has taken. A rollout of files takes a head that it can't read for a hotfix, which `--overwrite` replaces.
An agent replaces a report or a marker that the cluster calls damaged.

## Test

`scenario.TestRolloutsGoOnBesideDoubtfulHeads`, `scenario.TestARolloutOfFilesTakesADoubtfulHeadForAHotfix` and `e2e.TestAnAgentReportsAgainAfterASalvageHasLostEveryTraceOfItsReport`.

## Cost

An agent of release 0.5 stays silent until someone commits its report, with any contents.
