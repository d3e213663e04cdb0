# Any writer that knows a rollout's ID can take it before it has a plan

Status: open

## Who found it

A review of the manual.

## How it showed

A client that may write only elsewhere aborts an ID, or makes a plan of its own under it. The rollout that was meant then commits nothing, exits 3 or 5, and needs a new ID. Once an ID had its plan, any client that knew the ID could also read the prefix. Neither changes an object, and an ID from `ledgerlock id` has 62 random bits.

## Cause

The plan's root lies under nobody's prefix, so that every profile meets the same one.

## Fix

The prefix is hidden now. The node that a client speaks to opens the root, and refuses it unless the client may read the pages that it names. No format changed, so this covers earlier plans and programs too.

The taking of an ID can't be fixed while an ID has one plan. An ID is any UUIDv7, and names no owner. So the cluster gets the same requests from a writer who takes another's ID as from a region that plans or aborts under its own, and whose ID an admin then reuses by mistake. In the second case the admin's run must commit nothing, so it does in the first too.

These were weighed, and not built:

- A root under the prefix, or one for each author, gives one ID several plans. A wider run would then plan again from today's heads, and replace hotfixes.
- A rule on who may take an ID can't tell an appliance from a region. Each may write one prefix.
- IDs that the cluster issues would end `id --from`, and the IDs that programs make themselves.

## Test

`scenario.TestAWriterElsewhereCannotTakeARolloutsID` is expected to fail. `scenario.TestAClientElsewhereDoesNotLearnARolloutsPrefix` shows what was fixed.

## Cost

Nodes know the root's format, and decrypt up to 1 KiB for such a read.
