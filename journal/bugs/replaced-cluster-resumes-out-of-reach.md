# A replaced cluster with auto_resume resumes where its successor can't reach it

Status: fixed

## Who found it

A review of [the fix for a cluster that is in reach](old-cluster-resumes-after-a-restore.md).

## How it showed

A cluster with `auto_resume` lost power, and was restored with `--old-cluster-is-off`. Its power returned while the new cluster was off, and it resumed.

## Cause

The admin's statement that no old machine would run again was false, and no message told the old cluster of the restore.

## Why it could not be fixed while auto_resume stayed

Take two runs. In the first, a cluster with `auto_resume` loses power and gets it back. The second is the same, except that meanwhile an admin restores it elsewhere, and that no machine or client which knows of this reaches it.
The old machines have the same disks, clocks and messages in both, so they act alike. `auto_resume` exists to make them serve in the first, so they serve in the second.
The restore likewise has the same inputs whether those machines have burnt or are only off. It must serve if they have burnt.
So one of the two must be given up: resuming with no outside word, or restoring a cluster that has been destroyed.

We weighed a limit on the outage that `auto_resume` bridges, which the restore would wait out. A clock that was without power can't be trusted to measure that, and a limit that covers a real power cut would delay every restore by as long.
A witness that both clusters must ask is an anchor outside the failing site. A restore that reaches most anchors retires them already, and needs no statement.

## Fix

We gave up the first. `auto_resume` is deleted, with the objections and the dialling of old anchors that had been added to contain it. It had also signed `closed` for a confirmed and archived commit, after every disk was put back while the writer stayed away.
A folder that has the setting still starts, and logs that it is ignored. Only `resume` brings a cluster back, and that reads the admins' record.

## Test

`e2e.TestAReplacedClusterDoesNotResumeWhileItsSuccessorIsOutOfReach` and `e2e.TestAnAnchorIgnoresAutoResumeAndSaysSo`.

## Cost

A total power cut always needs an admin.
