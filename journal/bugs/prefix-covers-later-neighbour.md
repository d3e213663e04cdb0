# A prefix without a separator covers a neighbour that is enrolled later

Status: open

## Who found it

A review of the journal.

## How it showed

`enroll gateway --write fleet/a` passed, and covered `fleet/a17/`.

## Cause

A prefix is plain text. The guard let a number follow a word, and saw only the prefixes that existed.

## Fix

Whichever command comes second refuses, unless it has `--open-prefix`: `enroll` of `fleet/a`, `enroll` of `fleet/a17/`, or `token create` for `fleet/{name}/`.
The first attempt looked only at a neighbour's right to write, and not at a token's own prefixes. Independent testing showed both, as `e2e.TestTheSecondOfAPairOfPrefixesIsRefusedWhateverGivesThem` does.
The second attempt checked only in the commands, so racing admins and `admin.CreateToken` passed. A node now checks each enrolment and token against its register. From feature level 3, the control group turns one back if another has overtaken it, and it is checked again.
Independent testing showed that the names of one list were not compared with each other, as `register.TestTheNamesOfOneListAreKeptApartToo` does.
Refusing the join itself would leave no admin there to overrule it. Requiring a separator would refuse the scripts that give an object's whole name.

## What remains

An offline `enroll` knows only the admin's copy of the register, and the cluster does not know of it until the first admin next connects. So it can make a pair with another admin's token, or with an enrolment from another directory. Neither side has the fact, and only denying every certificate that the register lacks would end that.
A pair that an earlier release has made stays, and a node of release 0.4 checks nothing.

## Test

`e2e.TestEnrollRefusesAPrefixThatAnotherClientsNumberFollows`, `TestEnrollRefusesAPrefixThatGoesOnWithAnotherClientsWord` and `TestAPrefixCoversNoNeighbourThatJoinsUnasked`. The races are in `scenario.TestOfTwoRacingTokensOnlyOneWithANeighboursPrefixIsRefused` and `TestTwoRacingEnrolmentsMakeNoPairOfPrefixes`.
`e2e.TestAPrefixThatWasEnrolledOfflineCoversNoJoinerOfAnotherAdmin` is expected to fail.

## Cost

Under a prefix that is open on purpose, later enrolments and tokens need `--open-prefix` too. `enroll --write` reads all of the admin's copy of the register, and a node reads all of its own for each new token. Neither was measured at a million names.
