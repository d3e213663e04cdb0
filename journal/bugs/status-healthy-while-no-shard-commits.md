# `status` said healthy while every shard refused commits

Status: fixed

## Who found it

Independent testing.

## How it showed

Most nodes were short of disk space. `status` printed that each shard took no new commits, and exited 0. A node that turned clients away gave exit 4, as if it were a doubt.

## Cause

`Healthy`, the list of problems and the choice of the exit code each had their own tests of the status.

## Fix

There is one list of findings (`admin/findings.go`). Each says whether it is a doubt, and whether it makes the cluster unhealthy.
A restored cluster whose access is unconfirmed still fails only `--strict`, since its shards commit, and the admin waits for them in order to confirm it.

## Test

`clustercmd.TestAFailedStatusSaysOnlyWhatItKnows`, and the tests of full disks in `e2e`.

## Cost

None.
