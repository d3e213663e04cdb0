# A token's holder can take a name that the cluster has never heard of

Status: open

## Who found it

A review of the journal.

## How it showed

A name was enrolled offline, and another admin made a token. The token's holder joined under it before the client had connected, and got its objects. A name from release 0.1 that has never connected is exposed in the same way.

## Cause

Only the admin's directory knows of such a name, until the next `clients`, `enroll` or `revoke`.

## What was tried

`token create` now sends the admin's offline enrolments before it makes the token, where it did so afterwards. A name that is taken all the same stays in `clients --token`, and its appliance gets none of the enrolled rights.

The cluster has the same inputs whether or not a later offline enrolment exists, so no rule of its own can refuse that join. Refusing a name whose prefix has objects would refuse every appliance whose configuration is committed ahead of it.
An offline `enroll` now refuses a new name while the admin's copy shows a valid token that would give its objects away. That ends the case of a single admin's directory. It misses the tokens that others have made since the copy, of which neither side can know.

## Test

`e2e.TestATokenTakesNoNameThatWasEnrolledOffline` passes, and `e2e.TestAnotherAdminsTokenTakesNoNameThatWasEnrolledOffline` is expected to fail.

## Cost

While such a token is valid, enrolling those names needs a running cluster.
