# Any writer that knows a rollout's ID can take it before it has a plan, and learn its prefix afterwards

Status: open

## Who found it

A review of the manual.

## How it showed

A client that may write only elsewhere aborts an ID, or makes a plan of its own under it. The rollout that was meant then commits nothing, exits 3 or 5, and needs a new ID. Once an ID has its plan, any client that knows the ID can read the prefix. Neither changes an object, and an ID from `ledgerlock id` has 62 random bits.

## Cause

The plan's root lies under nobody's prefix, so that every profile meets the same one.

## Fix

None. These were weighed, and not built:

- A root under the prefix, or one for each author, gives one ID several plans. A wider run would then plan again from today's heads, and replace hotfixes.
- A rule on who may take an ID can't tell an appliance from a region. Each may write one prefix, and a region must be able to plan, and to abort before its plan.
- A root with only a digest of the prefix hides it. But an abort by the ID alone would first have to list every shard, so one that is down would keep it from stopping a run. The commands of release 0.4 could not read it either.

## Test

`scenario.TestAWriterElsewhereCannotTakeARolloutsID` and `scenario.TestAClientElsewhereDoesNotLearnARolloutsPrefix` are expected to fail.

## Cost

None.
