# Seven broken rules were not caught

Status: fixed

## Who found it

A run of all 1,167 broken rules, at `c0ddcd65`, on a busy machine.

## How it showed

Six survived their tests, and one did not build.

## Cause

| Rule | Why |
|---|---|
| A request is sent for a caller that was told of a failure | Its text matched only a part of a name. |
| A node goes by old readings while it corrects its clock | The test had one round, which passed with the rule broken. |
| An `Open` leaves no record | It raised a level to 3, which is now in use. |
| A restore retires no anchor | A second call retires them too. |
| A salvage looks for damaged contents in no log | The scene no longer leaves the salvage without them. |
| A start forgets the damage that was known | A strict status now reads every store anyway. |
| The intent of a write that returned an error is written later | The scene no longer gets such an intent into a write. |

## Fix

Three substitutions were mended, two rules name other tests, the clock's test has five rounds, and the intent has a new test. Two attempts to mend the salvage's scene failed: damaging each replica in turn, and damaging its log too.

## Test

`ledgerlock-break` catches each of them.

## Cost

None.
