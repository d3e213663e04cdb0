# A rollout that the second release began elsewhere can overwrite a hotfix

Status: open

Known issue: A rollout that the second release began, or that began on its nodes, leaves no mark. If a profile that can't read its record carries the ID on, in another top directory or with an ID minted just after a loss, it can replace a hotfix made since. Finish such a rollout with a profile that may read its first run's record, or give the rest a new ID.

## Who found it

Independent testing of the fixes to rollouts. The second release has it too.

## How it showed

The released command ran an ID under `lab/`. A hotfix went to `site/2/config`. The new command, with a profile for `site/`, ran the ID there, replaced the hotfix, and exited 0.

## Cause

A profile that may read its whole top directory takes a missing mark for proof that no run has begun (`isUnmarked` in `internal/client/fleet/presumed.go`). The second release sets none. By reading, a mark that is lost with its shard leaves the same gap for an ID that an earlier loss had dated ahead.

## Why it is open

The old run writes only under `lab/`, which the profile may not read. So all that the profile can see is the same as in a plain case that must work: an ID is minted, an object changes, and then the first run begins. No rule in the client can tell the two apart.

| Attempt | Result |
|---|---|
| Never trust a missing mark | Tried. It keeps the hotfix, and refuses the plain case, so `scenario.TestAProfileWithATopDirectoryKnowsWhetherItsRunIsTheFirst` fails. Deployers that work with the release would break. |
| Distrust IDs from before the upgrade | Not built. The cluster records no such date, and the released command also runs on upgraded nodes, as it did here. |
| Have nodes look for the ID's records | Not built. A record's name starts with its prefix, so any writer could make every shard scan all its objects. It needs an index by ID, which is a new disk format. |

## Test

`scenario.TestARunOfTheSecondReleaseKeepsAHotfixInAnotherTopDirectory` is expected to fail.

## Cost

None.
