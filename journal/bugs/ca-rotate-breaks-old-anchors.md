# `keys ca rotate` went ahead with anchors of the first release

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

The nodes were upgraded, and the anchors were not. The CA was replaced for good, and at their next restart the anchors did not start.

## Cause

The command required the feature level, which covers only nodes.

## Fix

Its survey already greets each anchor, and now reads the level in the answer. It refuses before it changes anything, and names the anchors to upgrade. An anchor that is down tells nothing, and has to be upgraded before it starts again.

## Tests

`e2e.TestTheCAIsNotReplacedWhileAnAnchorRunsTheFirstRelease`, which failed before.

## Cost

None that we know of. It was not measured.
