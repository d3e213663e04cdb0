# The status said that no peer could supply contents while it was still asking

Status: fixed

## Who found it

Drills of restored nodes.

## How it showed

For some seconds, a restored node's status said that no peer could supply some contents, which it then copied.

## Cause

The status said so of all that had not been mended at the first attempt, even if a peer had not answered.

## Fix

While any node has yet to answer, the status says only that. It fails either way.

## Test

`admin.TestDamagedContentsAreAProblemEvenOnceEveryNodeHasBeenAsked`

## Cost

None.
