# A token's holder can take a name that the cluster has never heard of

Status: open

## Who found it

A review of the journal.

## How it showed

A name was enrolled offline while a token was valid. The token's holder joined under it before the client had connected, and got its objects. A name from release 0.1 that has never connected is exposed in the same way.

## Cause

Only the admin's directory knows of such a name, until the next `clients`, `enroll` or `revoke`.

## What was tried

`token create` now sends the admin's offline enrolments before it makes the token, where it did so afterwards. A name that is taken all the same stays in `clients --token`, and its appliance gets none of the enrolled rights.

The cluster has the same inputs whether or not a later offline enrolment exists, so no rule of its own can refuse that join. Refusing a name whose prefix has objects would refuse every appliance whose configuration is committed ahead of it.
Refusing `enroll --offline` while the admin's copy shows a valid token would miss the tokens of other admins.

## Test

`e2e.TestATokenTakesNoNameThatWasEnrolledOffline`

## Cost

None.
