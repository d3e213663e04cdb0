# The loop with an ID file gave up if it began in an outage

Status: fixed

## Who found it

Independent testing of the commands.

## How it showed

The first run exited 1, so the manual's loop ended with four tries unused.

## Cause

Minting the ID needs the cluster, and its error was returned before the rule that an outage gives exit 4.

## Fix

That rule now covers every step of the run. The `unknown` that it prints then has no `id`.

## Test

`e2e.TestALoopWithAnIDFileOutlastsAnOutageBeforeItHasAnID`.

## Cost

None.
