# The fault scenarios of restores depended on the machine's speed

Status: fixed

## Who found it

A run of the tests on a busy machine.

## How it showed

`restore-cluster` failed with "the root key has not changed".

## Cause

It killed every try of `keys root use` within two seconds. Reading showed two more races. A restore that was killed late was repeated in an emptied directory, with a token that no longer held. And a confirmation would fail if the cluster logged a change just before it, which we have not seen.

## Fix

After one kill at a random time, the command is killed once the key is in use. A killed restore is repeated as the manual says, and a finished one is replaced with a new token. A confirmation is repeated if the number has changed.

## Test

`faults.TestScenarios`, in `restore-cluster` and `restore-archive-mixed`.

## Cost

None.
