# The fourth version in a row was installed though it had been reverted

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

Three versions were replaced during their checks. The fourth was reverted during its own, and its hook ran all the same.

## Cause

The agent knew a revert by its having the file's contents. After three skips, a revert has those of the third, which the file never held.

## Fix

Before it installs a version that has been replaced, the agent compares the versions before and after it. So that an object which changes back and forth can't starve the check, the ninth in a row is installed anyway.

## Test

`agent.TestARevertedVersionIsSkippedHoweverManyCameBeforeIt`

## Cost

Two more reads for such a version.
