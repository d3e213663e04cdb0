# auto_resume went ahead once the evidence against it had gone

Status: fixed

## Who found it

A review of the journal, and then a test.

## How it showed

After snapshots of every disk, a client's proof made `auto_resume` refuse. The client stopped, the machines restarted, and the cluster resumed on the old disks.

## Cause

A node kept clients' proofs only in memory, and its own evidence counted only while it ran.

## Fix

A node that finds proof of a rollback leaves an objection on the cold anchors' disks. Until they are warm, only an admin can resume them, and `resume` shows the objection.
A rollback of every disk that nothing ever contradicts still passes. No disk can show that it is the newest, so that is a false word.

## Test

Its test went with `auto_resume`, which [has been deleted](replaced-cluster-resumes-out-of-reach.md).

## Cost

None that we know of.
