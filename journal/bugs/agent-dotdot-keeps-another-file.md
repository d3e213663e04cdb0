# With `..` after a link, the agent kept another file, and reported it as applied

Status: fixed

## Who found it

Independent testing of the rollouts and the agent.

## How it showed

The agent ran in `/srv/current`, a link to `releases/5`, with `--file ../app.conf`. It wrote `/srv/app.conf`, where every other program opens `/srv/releases/app.conf`.

## Cause

`filepath.Abs` removes `..` as text, before any link is followed.

## Fix

The agent leaves a path that has `..` as it is, and resolves it link by link, as the kernel does.
The gateway's socket and the profile's path had the same mistake, and all three now use `host.Abs`.

## Test

`agent.TestAParentDirectoryIsThatOfALinksTarget` and `gateway.TestASocketIsWhereItsPathLeadsThroughALink`

## Cost

None.
