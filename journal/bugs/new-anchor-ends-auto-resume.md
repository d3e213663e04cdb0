# A new anchor silently ended the cluster's auto_resume

Status: fixed

## Who found it

Independent testing of the anchors, and of sites.

## How it showed

After `anchor replace` or `anchor add`, a cluster with `auto_resume` waited for an admin after a power cut. It did so even while no node used the new set.

## Cause

A new folder got the setting only from a flag or from the old folder, and the word was needed for unused sets too.

## Fix

New anchors get the setting if all the others that answer have it, and the command says so. `resume` leaves out unused sets.

## Test

`resume.TestWhichLivesGetTheWord`. `auto_resume` [has since been deleted](replaced-cluster-resumes-out-of-reach.md).

## Cost

An admin whose new disks are snapshotted must say `--auto-resume=false`.
