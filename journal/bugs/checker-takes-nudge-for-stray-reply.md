# The simulator took a watch's nudge for a reply that nobody had asked for

Status: fixed

**Found by:** The simulator, with seed 910089 at `5c6660ad`.

**How it showed.** A node had sent "39 bytes that answer no authentic request". The product was right.

**Cause.** A nudge has the tag of its watch, and the checker knew only those of calls. Few seeds have a leased watch: none of 200 others sent a nudge.

**Fix.** The checker knows the tags of leased watches. A nudge must be for the client that named its tag, be empty, have a new nonce, and fit in what that address's requests with a lease have left of their allowance.

**Test.** That seed then passed at that commit, with nine nudges. It runs differently on later code.
