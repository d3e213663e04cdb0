# `restore` ended the old cluster, and only then found that it could not write the record

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

With a read-only record, the restore retired the anchors and exited 1. The old nodes, which had a later commit, never served again.

## Cause

Its first write to the record came after the step that can't be undone.

## Fix

It writes and deletes a test object before its long work, and again just before it retires the anchors. `accept-loss` writes an entry before it begins.

## Test

`e2e.TestARestoreThatCannotWriteTheRecordLeavesTheOldClusterAsItWas`.

## Cost

A place that fails between that test and the claim still needs a repeat once it works.
