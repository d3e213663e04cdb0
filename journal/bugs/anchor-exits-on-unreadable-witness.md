# An anchor with a bad sector in its witness file never started

Status: fixed

**Found by:** A reading of the code. It was then shown on real processes.

**How it showed.** With an I/O error on each read of `witness`, the anchor exited at every start, though its records were whole.

**Cause.** A witness that was missing or garbled counted as a sign of a copy, but one that could not be read was a fatal error.

**Fix.** After two I/O errors in a row it counts as garbled (`internal/server/anchor/witness.go`). The anchor marks its records as a copy's, replaces the file, and serves. Other errors, such as wrong permissions, still stop it, since mending those needs no mark.

**Test.** `anchor.TestAnUnreadableWitnessCountsAsACopy`

**Cost.** That anchor counts against the budget until every node has written to it.
