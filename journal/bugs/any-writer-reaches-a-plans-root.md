# Any writer that knows a rollout's ID can take it before it has a plan

Status: fixed

## Who found it

A review of the manual.

## How it showed

A client that may write only elsewhere aborts an ID, or makes a plan of its own under it. The rollout that was meant then commits nothing, exits 3 or 5, and needs a new ID. Once an ID had its plan, any client that knew the ID could also read the prefix. Neither changes an object, and an ID from `ledgerlock id` has 62 random bits.

## Cause

The plan's root lies under nobody's prefix, so that every profile meets the same one.

## Fix

The prefix is hidden now. The node that a client speaks to opens the root, and refuses it unless the client may read the pages that it names. No format changed, so this covers earlier plans and programs too.

An ID names no owner, and must keep one plan, so nothing in a request tells an appliance that takes another's ID from a region that uses its own. So planning and aborting are now a right, which nodes enforce from feature level 4.

- Admins have it, and so does a writer of every object, who can close any ID anyway. No other client that has joined has it.
- `enroll --rollouts` gives it, and `--rollouts=false` withholds it. The certificate says so, and a renewal keeps that.
- By default `enroll` withholds it from the clients of a list or a `{name}` pattern. Any other writer has it, unless a prefix that it writes has its name as a word.

The last rule reads only the certificate, so it covers the profiles of 0.5 too. Those of its manual's appliances lose the right, and a pipeline's `enroll ci --write fleet/` keeps it. A region that is named after its prefix loses it, and the refusal names the flag.
A holder can still take an ID that has no plan. That includes an appliance that 0.5 enrolled to write only prefixes without its name, until it is revoked and enrolled again.

These were weighed, and not built:

- A root under the prefix, or one for each author, gives one ID several plans. A wider run would then plan again from today's heads, and replace hotfixes.
- A right that nobody has without the flag would stop every pipeline at the upgrade.
- Giving it to whoever's prefix covers another client's would make it depend on who else is enrolled.
- IDs that the cluster issues would end `id --from`, and the IDs that programs make themselves.

## Test

`scenario.TestAWriterWithoutTheRightCannotTakeARolloutsID`, `e2e.TestOnlyThoseWithTheRightPlanAndAbortRollouts` and `scenario.TestAClientElsewhereDoesNotLearnARolloutsPrefix`.

## Cost

Nodes know the root's format, and decrypt up to 1 KiB for such a read.
