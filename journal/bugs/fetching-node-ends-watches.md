# A node that waited for `restore --fetch` ended every watch and call that reached it

Status: fixed

## Who found it

Independent testing.

## How it showed

The restore used the old addresses. As soon as one new node ran, `watch` and a waiting `commit` exited 1.

## Cause

The node refused every caller but its restore's, and a refusal tells a client that trying again won't help.

## Fix

The node closes a client's connection, as one that is down would. An admin still gets the reason.

## Test

`scenario.TestAClientWaitsForANodeThatFetches`.
