# One rule for rounds

## The question for separate machines

One machine shows what shorter rounds gain over a round trip of 2 ms. It can't show what they cost where each packet passes a tunnel on the node's own cores, and each sync commits a journal.
How short a round can such nodes and their anchors afford, do relays still pay there, and does the gain hold beside release 0.5? Eight nodes are the fewest that crowd five anchors.
