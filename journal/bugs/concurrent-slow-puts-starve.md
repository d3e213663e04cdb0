# Several Puts that share a slow link starve

Status: fixed

**Found by:** Independent testing of the fix of [slow-link-put-starves](slow-link-put-starves.md).

**How it showed.** One client on a link of 50 kB/s made three `Put`s of 150 kB at once, on objects that a near writer changed every 200 ms. None or two committed in 60 s, and 3 MB were uploaded.

**Cause.** The small second attempt waited behind the other uploads, so its turn lapsed. Their refusals then replaced the one ciphertext that a connection kept, so it went whole again, and held up theirs.

**Fix.** A connection keeps several ciphertexts, within its byte budget, and for as long as a slow upload may be holding their attempts up. The client lets a shortened attempt pass its queue, and begins no large upload until that is answered.
Keeping more would not do alone: those that don't fit would be uploaded again and again, ahead of the others' attempts.
A ciphertext of 1 KiB or more is also kept from the third attempt on, since a queue of small uploads loses turns in the same way. An `Update`'s is no longer kept, because nothing could use it.

**Test.** `scenario.TestSeveralPutsOnASlowLinkGetTheirTurns`.

**Cost.** A connection may hold about 2 MiB of its 3 MiB for this. Requests of over 16 KiB wait for a shortened attempt's answer, for at most 5 s after it can have arrived.
