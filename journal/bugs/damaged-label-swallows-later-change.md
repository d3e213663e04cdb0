# A flipped bit in a label, or in a drop that was set aside, revived an intent

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** The intent of a line with `--id`, or of the gateway, lost its label to a flipped bit. A later line with the same contents exited 0 with that old receipt, and changed nothing. So it did after damage to a `settled-*.log`.

**Cause.** [The earlier fix](damaged-drop-swallows-later-change.md) marked only the intents that came before the damage, and only in the log. A label comes before its intent.

**Fix.** An intent counts as shown if damage comes just before it, or just after a new label that says so. A damaged or shortened file of drops marks every intent, and those marks go to the log.

**Test.** `intent.TestAnIntentWhoseLabelIsDamagedDoesNotSeemUntold` and `intent.TestAnIntentWhoseDropIsDamagedAsideDoesNotSeemUntold`

**Cost.** After such damage, an intent that really is untold may need `resolve` or `reconcile`.
