# One client's request cut a node's link to the leader

Status: fixed

## Who found it

Independent testing of how nodes serve requests. The developers had noted that the decoder honours `seen_is_expected` from clients, and had thought it harmless.

## How it showed

A commit of the largest size, with a long `expected.hash` and `seen_is_expected`, made the leader close the forwarding node's link. That node sent it again until its deadline, and its other clients waited 14 s.

## Cause

The flag is meant for the log, and makes the decoder copy the expected head. The forwarded request had both copies, and was over the limit of a frame.

## Fix

Every node refuses the flag before it routes a request. Nothing else makes a request grow, but the forwarder's own few fields. Those had a second effect: a request just within 4,096 bytes was served by the leader, and refused through any other node. The leader now allows for them.

A first version also refused `author_span` and `author_unrecorded`. An existing test expects those to be ignored, as they safely are.

## Test

`TestFieldsForTheLogAreRefusedBeforeTheyAreForwarded` and `TestRequestAtTheLimitGetsOneAnswerThroughEveryNode` in `internal/testing/scenario/admission_test.go`. On real processes, the other client's longest call now took 30 ms.

## Cost

Not measured.
