# A prefix without a separator covers a neighbour that is enrolled later

Status: fixed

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

An offline `enroll` knew only the admin's copy of the register, so it could still make a pair with another admin's token. It [is deleted](token-takes-unregistered-name.md), and one check now sees every pair.

A pair that an earlier release has made stays. No release recorded whether `--open-prefix` was given, so an upgrade that refused such pairs would refuse the intended ones too.

## Test

`e2e.TestEnrollRefusesAPrefixThatAnotherClientsNumberFollows`, `TestEnrollRefusesAPrefixThatGoesOnWithAnotherClientsWord` and `TestAPrefixCoversNoNeighbourThatJoinsUnasked`. The races are in `scenario.TestOfTwoRacingTokensOnlyOneWithANeighboursPrefixIsRefused` and `TestTwoRacingEnrolmentsMakeNoPairOfPrefixes`.
`e2e.TestNoCertificateIsWrittenThatTheRegisterLacks` has the case of two admins.

## Cost

Under a prefix that is open on purpose, later enrolments and tokens need `--open-prefix` too. `enroll` of a long list reads the whole register first, and a node reads all of its own for each new token.
