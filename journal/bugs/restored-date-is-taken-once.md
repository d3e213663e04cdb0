# A restored cluster takes its date at its first start, and no longer at its first write

Status: fixed

## Who found it

A review of the changes between two releases.

## How it showed

It did not show. The doubt was that a restore which had started, but taken no write, could later give a second verdict on an ID that another restore had decided.

## Cause

The date once moved on at every start until the first write. It is now taken once.

## Fix

None was needed. A later restore [ends every earlier one](../ending-a-cluster.md), whether or not that has taken a write, so the earlier one gives no verdict at all. That covers more than the moving date did. Only an admin's false statement gets round it.

## Test

`e2e.TestASecondRestoreEndsTheFirst` has this very order: the first restore starts and takes no write, the second decides an ID, and the first is started again and asked about it.

## Cost

None.
