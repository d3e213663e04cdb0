# Bounding a client's memory

**The problem.** A client kept an entry for every object that it had ever asked about: 420 MiB for a million names that did not exist.
No check saw it, since every test and simulated run used a fixed set of objects. The same million now leave 10 MiB.

**The kind.** Three things grew with the names: entries with nothing to store, proven heads with their proofs, and the list of heads to be written, if the log was read-only.

**Options.**

- One small cache for all entries. A scan of absent names would then push out proven heads, which are a client's evidence of a rollback, and its place in `Missed`.
- Leaving cold heads on disk, behind an index. The index still grows, and looking an object up could then wait for the disk.
- Counting references, to know when an entry may go. Sessions need no closing, so nothing would give theirs back.
- **Two limits, and weak pointers.** Chosen.

The last 16,384 names are kept whatever they hold, since a commit usually follows a read. Up to 1,000,000 are kept with a proven head, which is above the 600,000 objects
that a cluster is meant for. Beyond that, those that have long been unused go, and the client treats them as it would after losing its state directory, which the protocol allows for.

A dropped entry stays findable through a weak pointer while a session or a call holds it. Otherwise one object could have two, and acknowledging a loss would clear only one.
