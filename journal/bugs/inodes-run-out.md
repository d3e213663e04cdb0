# A disk without free inodes went unnoticed, stopped reads, and ended every node

Status: fixed

## Who found it

Independent testing of faults that are known from the field.

## How it showed

With plenty of free bytes, commits and reads timed out, the status named no cause, and all nodes exited.

## Cause

The reserve and the ballast counted only bytes.

## Fix

A node keeps a reserve of inodes too, holds up to 64 empty files as their ballast, and names the shortage in its status. It starts no checkpoint with the last 16, which stay for the log. Its stores [wait for room](full-disk-ends-node.md).

## Test

`e2e.TestADiskWithoutInodesIsAFullDisk`.

## Cost

Each start makes those files. That was not measured.
