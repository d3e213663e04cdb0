# An operator was told that a rollout had committed where its ID had other contents

Status: fixed

## Who found it

A review of the operators' rights, before any release had them.

## How it showed

A writer committed other contents under a rollout's ID, on the planned head. An admin's `rollouts show` said `reused`. An operator's said `committed`, as did its abort and its status page.

An operator could also close a rollout's ID on the marks that say `finished` and `reverted`, which everyone's `rollouts list` then showed.

## Cause

An operator has neither contents nor their digests. The code took contents that it could not compare for the planned ones.

## Fix

An operator gets the state `uncompared` wherever the ID has committed on the planned head, and never `committed`. The appliances' reports are still counted, since they speak of that version, whatever it holds. An admin gets it where the contents are dropped or damaged, for which release 0.5 said `committed` too. Of a plan's marks, a node lets an operator set only the abort's.

| Rejected | Why |
|---|---|
| Go by the version's author | The plan's own author can use the ID for other contents. |
| Have the node compare | It would need the plan's entry for each object, or a keyed digest that tells an operator which objects are alike. |

An operator's count of a revert covers every `uncompared` object, so it may have more that are `pending` or `closed` than an admin's.

## Test

`scenario.TestAnOperatorIsNotToldThatOtherContentsAreTheRollouts`, `scenario.TestDroppedContentsAreNotTakenForTheRollouts` and `scenario.TestAnOperatorCanMarkARolloutOnlyAsAborted`.
