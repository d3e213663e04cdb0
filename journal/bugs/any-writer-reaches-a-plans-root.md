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

An ID names no owner, and must keep one plan, so nothing in a request tells an appliance that takes another's ID from a region that uses its own. So planning and aborting are now a right, which nodes enforce from feature level 4.

- Admins have it, and so does a writer of every object, who can close any ID anyway. No other client that has joined has it.
- `enroll --rollouts=false` withholds it, which is the default with `--list`. The certificate says so, and a renewal keeps that. So does `enroll` when it replaces the profile, and it refuses to withhold the right while the profile that it would replace has it and is not revoked.
- Every other writer has it, so a pipeline's `enroll ci --write fleet/` and every enrolled profile of 0.5 go on working.

These cases remain:

- An appliance that 0.5 enrolled, or that is enrolled singly without the flag, can still take an ID that has no plan. Nothing on record tells it from a pipeline. A renewal by 0.5 also drops the mark.
- The register does not have the right. So `clients` doesn't show it, a renewal never gains it, and `enroll` to another path knows nothing of the name's earlier choice.

These were weighed, and not kept:

- Nodes at first guessed that a writer is an appliance if a prefix has its name as a word. That let `store-1` on `stores/1/` through, shut out the manual's `billing` on `billing/`, and took the right from a pipeline `dep` once it was also given `logs/dep/`.
- A root under the prefix, or one for each author, gives one ID several plans. A wider run would then plan again from today's heads, and replace hotfixes.
- A right that nobody has without the flag would stop every pipeline at the upgrade.
- Giving it to whoever's prefix covers another client's would make it depend on who else is enrolled.
- IDs that the cluster issues would end `id --from`, and the IDs that programs make themselves.

## Test

`e2e.TestAnApplianceThatIsEnrolledSinglyCannotTakeARolloutsID` is expected to fail. What is fixed has `e2e.TestEnrollingAgainNeitherGivesNorHidesTheRightToPlan`, `scenario.TestAWriterWithoutTheRightCannotTakeARolloutsID`, `e2e.TestOnlyThoseWithTheRightPlanAndAbortRollouts` and `scenario.TestAClientElsewhereDoesNotLearnARolloutsPrefix`.

## Cost

Nodes know the root's format, and decrypt up to 1 KiB for such a read.
