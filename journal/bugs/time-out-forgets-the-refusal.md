# A call that timed out in the middle of a try forgot why it had been refused

Status: fixed

## Who found it

CI, in `TestAnOperatorIsShownNoOldListOfShards`. Its output was not kept, so we ran that scene 60 times, and one run failed.

## How it showed

`keys status` on a lone node said "this node knows of no leader", and not that the control group does not answer.

## Cause

The error named only the last try's trouble. If the time ran out before that try's reply, this was the answer to a ping, or a refused dial of another node.
Our first guess, a map that was newer than the access log, was wrong.

## Fix

A call keeps the last reason that a node gave it, and its error names that too. This replaces the same rule for a node that is held up.

## Test

`link.TestACallThatEndsInTheMiddleOfATryNamesItsLastRefusal`.

## Cost

Some errors are longer.
