# A flipped bit in the state directory revived an intent that had been told

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** A and B were committed, and a bit flipped in the record of A's drop. A again was reported as committed, with the first receipt, and the head stayed B.

**Cause.** The reader passed over damage, so the intent before it looked untold.

**Fix.** An intent counts as shown if its drop may be among the damaged bytes. Marking every intent after any damage would have made each write that a power cut tears cost a `reconcile`. So damage to one record marks intents only if it has the kind or size of their drop, or their ID, and a log's torn end marks only an intent whose drop it begins. The drop's checksum is enough for that; at first it took the whole ID.
The first fix took all wider damage at the log's end for a torn write, and independent testing got past it with 16 bytes over the last drop's length and kind. An end now counts as torn only if it is the start of a record: a known kind, and lengths that are possible and reach past the end.
Damage that happens to spell such a start, or that shortens the file, leaves the same bytes as a power cut before the verdict was told, so no reader can tell them apart. That is the case of [a restored state directory](restored-state-revives-told-intent.md).

**Test.** `intent.TestAnIntentWhoseDropIsDamagedDoesNotSeemUntold`

**Cost.** After wider damage, or a power cut that leaves zeros at the log's end, an intent that really is untold may need `resolve` or `reconcile`.
