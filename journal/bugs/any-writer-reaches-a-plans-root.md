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

- Admins have it, and so does a writer of every object, who can close any ID anyway. Any other name has it only from `enroll --rollouts`.
- It is a right like a prefix. The register has it, `clients` shows it, a renewal brings it, and taking it away needs a revocation.

At first every writer that was enrolled singly had it, unless the admin withheld it, so that the pipelines of release 0.5 would go on. That left the hole open for each appliance of 0.5, and needed three special cases in `enroll` and one in the nodes.
No design serves both: `enroll bob --write fleet/` and `enroll store-1 --write stores/1/` state the same facts. So the default is the safe one, and a pipeline is enrolled again, which the refusal says.

These were weighed, and not kept:

- Nodes at first guessed that a writer is an appliance if a prefix has its name as a word. That let `store-1` on `stores/1/` through, shut out the manual's `billing` on `billing/`, and took the right from a pipeline `dep` once it was also given `logs/dep/`.
- A root under the prefix, or one for each author, gives one ID several plans. A wider run would then plan again from today's heads, and replace hotfixes.
- Giving it to whoever's prefix covers another client's would make it depend on who else is enrolled.
- IDs that the cluster issues would end `id --from`, and the IDs that programs make themselves.

## Test

`e2e.TestAnApplianceThatIsEnrolledSinglyCannotTakeARolloutsID`, `e2e.TestEnrollingAgainNeitherGivesNorHidesTheRightToPlan`, `scenario.TestAWriterWithoutTheRightCannotTakeARolloutsID`, `e2e.TestOnlyThoseWithTheRightPlanAndAbortRollouts` and `scenario.TestAClientElsewhereDoesNotLearnARolloutsPrefix`.

## Cost

Nodes know the root's format, and decrypt up to 1 KiB for such a read. Each pipeline that has no admin's profile needs a new one at the upgrade.
