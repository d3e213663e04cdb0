# A name that a restore had lost was enrolled as a new one, and never told

Status: fixed

## Who found it

A review of the journal.

## How it showed

A name committed a version after the backup. The restore lost both. The admin confirmed the access, and enrolled the name again into a new file. That profile read the older history with no error.

## Cause

`enroll` took a confirmation for proof that the register has every name. But no admin can repeat a join.

## Fix

The cluster says whether a restore may have lost names. If so, no certificate is spared the notice, as was already so for joins.

Machines that share one certificate are still told once between them. One that has lost its state can't be told from the one that acknowledged, so the unit of the promise is the name.

## Test

`e2e.TestEnrollingANameThatARestoreHasLostDoesNotHideTheLossFromIt` and `TestANameThatIsNewAfterAProvenRestoreIsNotTold`.

## Cost

After a restore that needed `clients --confirm`, new names too must acknowledge once, until an admin runs `acknowledge --all`. So must one that is enrolled through a node of release 0.4 after any loss.
