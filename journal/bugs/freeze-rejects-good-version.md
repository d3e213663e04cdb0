# A frozen appliance rejects a good version for its link

Status: fixed

## Who found it

Independent testing, with real agents in network namespaces.

## How it showed

With `--confirm-within 15s`, an agent was stopped for 20 s just after its hook. When it went on, it went back at once, and reported `failed`, for an hour. The link had worked throughout.

## Cause

One deadline covered both the wait before a test and the test. It had passed when the wait ended, so the agent took the clock for a failed connection, and never tried one.

## Fix

The time for the test counts from the end of the wait.

## Test

`e2e.TestAFreezeOfTheApplianceFailsNoTestOfItsLink`

## Cost

A freeze in the few milliseconds of a connection still counts as an outage.
