# MissedSince denied a head that was in the chain

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

An application committed with `Prepare` and `Submit`, and passed that head to the session's `MissedSince`. It got `ErrNotFound`, which tells it to apply everything again.

## Cause

A head past the session's was taken to be missing without asking, and a session hears only of its own commits.

## Fix

For such a head, `MissedSince` reads that version, and fails only if the chain lacks it or has another hash.

## Test

`ledgerlock.TestMissedSinceKnowsAHeadThatTheSessionDidNotCommit`.

## Cost

One read, in that case only.
