# A pre-vote's commit index was judged by entries that Raft had replaced

Status: fixed

## Who found it

A comparison of the code with the Raft library's.

## How it showed

Only in a unit test. A member took an old leader's append, and in the same batch a pre-vote that told of a committed change of members. It committed the old leader's entry, or panicked if that log was shorter.

## Cause

`hearChanges` compared the pre-vote's index and term with the tail, which follows Raft's log only at the next `Ready`. Raft takes a heartbeat's commit index without a check of the term.

## Fix

It hears nothing between an append and the next `Ready`. Pre-votes are repeated.

The tail's other use before a `Ready` is the check of a heartbeat's commit index. That requires a tail which ends in the heartbeat's term. Only a later leader can replace such entries, and Raft then ignores the heartbeat.

## Test

`replica.TestAPreVoteCommitsNoEntryThatHasJustReplacedTheSenders`.

## Cost

None.
