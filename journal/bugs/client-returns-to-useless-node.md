# A client kept coming back to a node that could not serve

Status: fixed

**Found by:** The scenario `TestOldMapDoesNotMisleadAClient`, with seed 16.

**How it showed.** A client was connected to a node that was cut off from its peers. Another node was within reach for 10 s, and the client's write ended unknown.

**Cause.** The profile's addresses refused at once, so the search dialed every learned address within a millisecond. One of those was the node that it was leaving.
Whenever that connected first, the search was over, and the next was put off for up to 8 s.

**Fix.** While the client is still connected to the node that it is leaving, and that answers, a dial to the same node starts a round later (`link/attempt.go`).
Passing over that address once was not enough: 2 of 120 seeds still failed. Never dialing it would strand a client whose old connection then died silently.

**Test.** `link.TestTheNodeThatIsBeingLeftIsDialedLast`. The scenario passed with seeds 1 to 200.

**Cost.** None. The old connection serves meanwhile.
