# Contents that a peer was slow to read kept all others from being mended

Status: fixed

**Found by:** A review of the scrub, as a suspicion, and then a scenario.

**How it showed.** A replica had two damaged versions, and its only peer took 10 s to read one of them. Neither was mended.

**Cause.** A peer that fails is asked for nothing more in that step, and each step began with the same contents.

**Fix.** Contents on which a peer has failed go to the end of the line (`replica/scrub.go`).

**Test.** `scenario.TestContentsThatAPeerFailsToSendHoldUpNoOthers`

**Cost.** None.
