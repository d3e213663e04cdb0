# The agent's recovery folder keeps a service from starting

Status: fixed

## Who found it

Independent testing, after a public report about a server that walks its directory at each start.

## How it showed

The file was root's, and the service ran as another user. It gave up at the agent's folder, so a good version was rejected. The folder stayed after going back, so the service did not start on the old file either.

## Cause

The folder had mode 0700, to protect the copies and their names, which were their SHA-256.

## Fix

Anyone may list the folder. Each copy has the file's own access, as before, and a number for its name. A folder of 0.5 is opened once its copies have been renamed.
Giving the folder only the file's readers would still stop another service in the same directory. A flag for its place would leave the default broken.

## Test

`agent.TestAnyoneMayWalkTheRecoveryFolderAndLearnsNothing` and `agent.TestEachRecordOfRelease05IsTakenUpWhereItWasLeft`

## Cost

The agent reads the copies to tell them apart.
