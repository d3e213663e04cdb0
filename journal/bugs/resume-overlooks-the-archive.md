# `resume` closes an archived commit unless it is given `--archive`

Status: fixed

## Who found it

A review of the manual's defaults.

## How it showed

Every disk was put back, and the writer stayed away. A plain `resume` offered its token, although the archive had the later commit.

## Cause

Nothing told the cluster or the admin's command where the archive was.

## Fix

Each archiver has the map name its place, and `resume` reads those. If it can't, it says so, and the token confirms that too. Disks from before an archiver's first start can't name it: `resume` then says that the cluster names no archive.

## Test

`e2e.TestResumeRefusesDisksThatAreBehindTheArchive`.

## Cost

An archive that is no longer kept needs `backup forget`.
