# A token's holder can take a name that the cluster has never heard of

Status: fixed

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

## Fix

`enroll --offline` is deleted, and so is enrolling while no node answers. A certificate is written only once the register and [the record](../admins-record.md) have it.
What release 0.5 enrolled offline is uploaded by `finish-upgrade`, and from any other directory by its admin's next command.

A name that release 0.1 enrolled, and that has never connected since, is in no register and no file. That is a limit: no party has the fact, and denying such certificates would shut out stored profiles. Enrolling the name again ends it.

## Test

`e2e.TestNoCertificateIsWrittenThatTheRegisterLacks` and `TestOldFilesAreImportedWhenTheirAdminNextRunsACommand`.

## Cost

Enrolling needs a running cluster, and its record.
