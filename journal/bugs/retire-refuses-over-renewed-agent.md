# keys ca retire refused without end over an agent that had its new profile

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

An enrolled appliance's profile was renewed while its agent ran. Only a restart of the agent, or `--force`, let the old CA be retired.

## Cause

A client read its profile only for a new connection, and nothing made it open one.

## Fix

A connected client looks at its profile every 30 s, and reconnects if that has another CA.

## Test

`e2e.TestARunningAgentTakesUpTheProfileOfANewCA`.

## Cost

One look at a file every 30 s.
