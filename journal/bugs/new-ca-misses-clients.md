# A new CA's list missed rightful clients, and the rotation refused over others

Status: fixed

## Who found it

Independent testing of the access rules.

## How it showed

`keys ca rotate` exited 0, and shut out an enrolled client that had got more rights by renewing, or an appliance that joined while the command waited. A join whose reply was lost before it could never finish.
It refused over clients that the last replacement had shut out, and after a restore over every client.

## Cause

A listed key is a hash of a public key and its rights, and the admin noted only that hash. The command checked only each name's newest key, and read the log once, before its wait. Nothing recorded under which CA a name had certificates. A restore left the notes behind.

## Fix

- The notes have each public key with its identity. `deploy/ca_census.go` checks every key in the log, and lists one if the admin vouches for both its public key and its rights. So a thief's `enroll --joined` no longer passes unseen.
- It also lists the rights that a client may get during the wait. Storing the list ends the tokens. The command reads the log again after its wait, as does `retire`.
- A listed key that has joined finishes its join with a new token.
- Nodes record each enrolled name that connects under a new CA. One with no note, enrolment or connection since the last replacement is named, and stops nothing.
- A restore hands the notes on.

Revoking the tokens first would have changed the cluster before the command could refuse.

## Test

The tests of `e2e/access_acts_test.go` that rotate, and `e2e.TestNoSequenceOfRoutineActsShutsOutARightfulAppliance`.

## Cost

The rotation reads the log twice, and builds the register in memory. A note grows by the public key and the prefixes.
A note of release 0.4 has no public key, so the command refuses over such a client with gained rights, until `renew` or `--clients` shows its profile.
