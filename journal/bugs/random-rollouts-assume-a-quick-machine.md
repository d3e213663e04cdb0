# The test of random rollouts checked too little on a slow machine

Status: fixed

## Who found it

A run of the tests on a machine that got half of its processor time.

## How it showed

`TestNoPlanReplacesALaterVersionWhateverTheClocksSay` failed, since no abort had succeeded in 400 steps.

## Cause

It waited at most 300 ms for each command.

## Fix

The wait follows the time that commands take, and is never shorter than before.

## Test

That test.

## Cost

It takes longer on a slow machine.
