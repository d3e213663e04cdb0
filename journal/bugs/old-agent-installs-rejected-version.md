# An agent of release 0.3 installs a version that a later agent has rejected

Status: open

## Who found it

A review of the changelog.

## How it showed

An agent rejected the head. The program of release 0.3 was then put back on the appliance, and installed that version.

## Cause

Release 0.3 has no going back, and ignores the fields of the record that it does not know.

## Fix

None. A higher format in the record would stop 0.3, but 0.4 makes the same comparison. An appliance that went back to 0.4 would then have no agent, and no fix could reach it.

## Test

`e2e.TestAnAgentOfRelease03LeavesARejectedVersionAlone` is expected to fail.

## Cost

None.
