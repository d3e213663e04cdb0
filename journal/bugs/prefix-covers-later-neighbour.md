# A prefix without a separator covers a neighbour that is enrolled later

Status: fixed

## Who found it

A review of the journal.

## How it showed

`enroll gateway --write fleet/a` passed, and covered `fleet/a17/`.

## Cause

A prefix is plain text. The guard let a number follow a word, and saw only the prefixes that existed.

## Fix

Whichever command comes second refuses, unless it has `--open-prefix`: `enroll` of `fleet/a`, `enroll` of `fleet/a17/`, or `token create` for `fleet/{name}/`. An offline `enroll` goes by the admin's copy of the register, and a pair that an earlier release has made stays.
The first attempt looked only at a neighbour's right to write, and not at a token's own prefixes. Independent testing showed both, as `e2e.TestTheSecondOfAPairOfPrefixesIsRefusedWhateverGivesThem` does.
Refusing the join itself would leave no admin there to overrule it. Requiring a separator would refuse the scripts that give an object's whole name.

## Test

`e2e.TestEnrollRefusesAPrefixThatAnotherClientsNumberFollows`, `TestEnrollRefusesAPrefixThatGoesOnWithAnotherClientsWord` and `TestAPrefixCoversNoNeighbourThatJoinsUnasked`.

## Cost

Under a prefix that is open on purpose, later enrolments and tokens need `--open-prefix` too. `enroll --write` reads all of the admin's copy of the register, and `token create` lists the cluster's. Neither was measured at a million names.
