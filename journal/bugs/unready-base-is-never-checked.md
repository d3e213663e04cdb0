# The archiver did not notice damage in a base that was not ready

Status: fixed

## Who found it

Independent testing of the fixes to recovery.

## How it showed

While one shard refused, the archiver wrote on beyond a hole in its unfinished base. The `--up-to` that a restore printed left out all of that base.

## Cause

Only ready bases were read back, and only those were named as sound.

## Fix

The archiver checks the base that it is making every five seconds, and gives it up like any other. The advice names the sound part of each unfinished base.

## Test

`scenario.TestHealthyShardsAreArchivedThoughNoNewBaseCanBeFinished`.

## Cost

A few more reads while a base is being made.
