# A time-out said that the shard lacked a version which it had

Status: fixed

## Who found it

Independent testing, in 13 rounds of recorded calls without any loss.

## How it showed

A call timed out with "the shard lacks version N, which this client has proof of". In the one case that was traced, the state directory had been replaced while the client ran.

## Cause

The client then has the shard judge its proof. If the call ended before that answer, its error stated the suspicion as a fact.

## Fix

The error says that the shard has yet to confirm the version.

## Test

`ledgerlock.TestATimeOutBeforeTheShardHasJudgedAProofClaimsNoRollback`.
