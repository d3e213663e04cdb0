# A flipped bit in the state directory revived an intent that had been told

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** A and B were committed, and a bit flipped in the record of A's drop. A again was reported as committed, with the first receipt, and the head stayed B.

**Cause.** The reader passed over damage, so the intent before it looked untold.

**Fix.** An intent counts as shown if its drop may be among the damaged bytes. Marking every intent after any damage would have made each write that a power cut tears cost a `reconcile`. So damage to one record marks intents only if it has the kind of a drop, or their ID, and a log's torn end marks only an intent whose drop it begins.

**Test.** `intent.TestAnIntentWhoseDropIsDamagedDoesNotSeemUntold`

**Cost.** After wider damage, an intent that really is untold may need `resolve` or `reconcile`.
