# After a restart under a hold, `local release` left the edit in place

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

A technician held and edited the file, restarted the agent, and released it. The edit stayed if it had cut the link, or if it equalled a head that failed its check.

## Cause

Outside a trial, only the file and the agent's memory had the version's contents. The new agent had to fetch them, and took a file that equalled a later version as a sign of a restored record.

## Fix

`local hold` leaves a copy of the file in the recovery folder, and so does a running agent that sees a hold. Copies are named after their hashes, so a second hold can't replace the right one with an edit. An agent that finds a copy of its record's contents uses it without the cluster.

## Test

`agent.TestAReleaseUndoesTheEditWheneverTheAgentWasStopped`

## Cost

A hold takes room for one copy. On a full disk it still succeeds, and a restarted agent then has to ask the cluster.
