# The README's test command ran out of time on two cores

Status: fixed

## Who found it

A run from a fresh clone, on two cores of a busy machine.

## How it showed

`go test -short ./...` ended package `e2e` after 600 s.

## Cause

Go gives each package ten minutes by default, and two cores run only two of its clusters at once.

## Fix

The command has `-timeout 60m`, as CI's does. No test's own limits have changed.

## Test

The command itself, on two cores.

## Cost

A test that hangs is reported later.
