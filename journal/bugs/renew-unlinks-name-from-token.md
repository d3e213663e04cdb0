# An admin's renewal unlinked a joined name from its token

Status: fixed

## Who found it

Independent testing of the access rules.

## How it showed

After `enroll --joined` and a later `renew` of that file, `clients --token` omitted the name, `clients` said `lapses`, and the appliance got no more rights.

## Cause

One field said two things: with which token a name had joined, and whether the name's rights were meant for that appliance. Any entry without the token cleared it, and `renew`, being offline, sent such an entry.
A name that really was enrolled in ignorance of a join vanished from `clients --token` in the same way.

## Fix

The register keeps the token until a readmission, and beside it the rights that are meant for the appliance (`Entry.Joiner`). Only a join and `enroll --joined` add to those.
The log's format is unchanged, so a name that was unlinked is linked again when the nodes restart. Rights that it was given meanwhile need `enroll --joined` again.

Sending the known token with an offline renewal was the other option. The admin's copy may not know of the join, and the other case would have stayed.

## Test

`e2e.TestAnAdminsRenewalLeavesAJoinedNameItsToken`, and the random acts of `e2e.TestNoSequenceOfRoutineActsShutsOutARightfulAppliance`.

## Cost

With the record of a name's CA, a node takes 8 more bytes of memory for each name.
