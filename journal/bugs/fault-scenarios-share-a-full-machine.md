# A fault scenario failed under the race detector, beside the simulated tests

Status: fixed

## Who found it

CI.

## How it showed

`restore-cluster` killed `keys root use` 16 times in a minute, and the root key never changed. Nodes lost their anchors though no fault had begun, and most calls ended unknown. The load average was over 200 on 32 cores.

## Cause

The scenario gives that command at most 2 s each time. That starvation kept it from finishing is likely, and not proven.

## Fix

CI runs those scenarios alone, and gives each about four cores. Running them alone but all at once failed in the same way.
The scenario now kills one try at random, and the next as soon as the key is in use.

## Test

None is new.

## Cost

About two minutes of CI.
