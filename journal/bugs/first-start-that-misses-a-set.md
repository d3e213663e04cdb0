# A set that missed the first start's word could never be started

Status: fixed

## Who found it

Independent testing of [another fix](reinstalled-anchors-pass-as-intact.md). No release had it.

## How it showed

One connection was reset while a new cluster with two sets got its first word. One set served, and every later `resume` refused the other as empty.

## Cause

Once any set has served, one whose disks are unused looks as if it had been installed again.

## Fix

A first start has two steps. Every anchor first records that its disk is in use, and writes its witness. Only then does any get the word. A set that misses that takes an ordinary one later.
Excusing a set whose nodes show no past would also have excused one that was installed again together with its nodes.

## Test

`anchor.TestADiskThatIsPreparedForAFirstStartIsInUse`.

## Cost

One more call to each anchor at a first start.
