# The agent kept the renewal of a read-only profile from other programs

Status: fixed

## Who found it

Independent testing of the agent.

## How it showed

Once the profile's own certificate had expired, or its CA was retired, only the agent was served.

## Cause

The agent's client has a state directory of its own, for its proofs, and the renewal went there too.

## Fix

The renewal goes into the shared state directory. The agent copies an earlier one there when it starts.

## Test

`e2e.TestOtherProgramsUseTheAgentsRenewalOfAProfileThatCannotBeWritten`

## Cost

None.
