# An agent of release 0.3 installed a version that a later agent had rejected

Status: fixed

## Who found it

A review of the changelog.

## How it showed

An agent rejected the head. The program of release 0.3 was then put back on the appliance, and installed that version.

## Cause

Release 0.3 has no going back, and ignores the fields of the record that it does not know. The record kept format 1 although those fields change its meaning.

## Fix

A record has format 2 during a trial that can go back, and for as long as it names a version that has failed. Earlier releases then exit, and leave the file alone. A trial counts too, since a full disk leaves the trial's record in the state directory, and the rejection only in its mirror.
At other times the record has format 1, so an appliance that is well can still take an earlier program. An agent rewrites a record of release 0.4 as soon as it runs.

No format stops 0.3 alone, since 0.4 makes the same comparison. But 0.4 would also get a trial wrong: it does not look for the good copy beside the file.

## Test

`e2e.TestAnAgentOfRelease03LeavesARejectedVersionAlone`

## Cost

An appliance that has gone back can't run the agent of release 0.4 or earlier until a version has succeeded on it.
