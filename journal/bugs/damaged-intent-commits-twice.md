# A flipped bit in an intent made a repeated line commit twice

Status: open

**Found by:** independent testing of the clients.

**How it showed.** A line lost its reply, and a bit flipped in its intent. The repeat exited 0 under a new ID, and the object had two versions.

**Cause.** The reader dropped the record, though the intact label before it still named the object and the ID.

**Fix.** Such an ID stays as an intent without a request. `InDoubt` and a line resolve it. If it is closed they go on, so a write that a power cut has mangled costs nothing. If it has committed, they answer `unknown` until it is retried, resolved or reconciled.

The first fix passed over damage that reached the end of the log, such as a zeroed last sector. Independent testing of that fix found it, and only an end that is cut short is passed over now.

**What remains.** Without its label, nothing says which object the damage concerns. And damage that makes the log's last record look torn leaves the bytes of an intent that was never sent. Both count as a lost state directory.

**Test.** `e2e.TestARepeatedLineCommitsOnceIfItsIntentIsDamaged`, `intent.TestAnIntentWhoseDamageReachesTheLogsEndStaysInDoubt`. `intent.TestAnIntentThatIsDamagedWithItsLabelStaysInDoubt` is expected to fail.

**Cost.** After such damage, a change with other contents is refused too, until that ID has been resolved.

Known issue: If damage to a state directory takes an intent together with its label, or one that an earlier release saved, or looks like a torn end, a repeated `commit` without `--id` commits twice. Use `--id` for a change that must apply once.
