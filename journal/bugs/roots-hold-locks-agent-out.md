# A hold by root shut another user's agent out of its recovery folder

Status: fixed

## Who found it

Independent testing of the agent, before the release.

## How it showed

Root moved a repaired file into place, and held it. After the release, the agent never installed a version again.

## Cause

`local hold` saved its copy in the recovery folder, and gave that to the file's owner of the moment. The command can't know the agent's user.

## Fix

The command leaves its copy beside the folder, with the file's own access. Whoever may replace the file can remove it.

## Test

`agent.TestAHoldMakesNoFolder`

## Cost

One more hidden file during a hold.
