# The fleet's status lost sight of a clone that it had shown

Status: fixed

## Who found it

`e2e.TestFleetStatusShowsVersionsContactsAndClones`, which failed now and then under the race detector. An audit of the tests found the cause by reading.

## How it showed

`fleet status` counted an appliance as cloned, and a moment later did not, though both copies were still running.

## Cause

Each inquiry judged the connections' times afresh. Its margin grows with the time that the inquiry takes, and a request from before or during a node's pause does not count. So a slower inquiry, or one after a pause, could prove less than an earlier one.

## Fix

An inquiry that proves a clone tells every node before it answers. The nodes note it on both connections, and the pair counts until one of them has left. If the other copy may be at a node that does not answer, the contact's detail says so.
Memory in the node that was asked would not do, since the next command may ask another.

## Test

`contact.TestASlowerInquiryFindsACloneThatHasBeenShown`, `scenario.TestACloneThatHasBeenShownOutlastsAPauseOfTheNodes`

## Cost

One more round among the nodes in an inquiry that finds a new clone, and 24 bytes for each connection and each departure.
