# A paused node add could give the word to a set that had come into use

Status: fixed

## Who found it

A review of [another fix](removed-node-overrules-resume-evidence.md), and then a test.

## How it showed

`node add` attested the cold anchors of a set that its map called unused, although the set had got a node since.

## Cause

It read the map before it inspected the anchors, however long before.

## Fix

It reads the map again after each inspection. A word names a life, so it now reaches only lives that began while the set was unused.

## Test

`deploy.TestNodeAddGivesNoWordToASetThatHasComeIntoUseMeanwhile`.

## Cost

A few more reads of the map for a set's first node.
