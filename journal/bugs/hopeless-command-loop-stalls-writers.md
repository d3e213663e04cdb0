# A loop of commands that could not win still got turns

Status: fixed

## Who found it

Independent testing of the fixes. No release had it.

## How it showed

A script that repeated `commit --expect` for a version that the object had never had held other writers up for over half of the time.

## Cause

The command compared its expected version only with that of the last closure.

## Fix

A command that expects a version above the head asks for no turn.

## Test

`scenario.TestCommandsThatExpectAFutureVersionGetNoTurn`.

## Cost

None.
