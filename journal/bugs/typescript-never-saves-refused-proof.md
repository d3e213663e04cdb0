# The TypeScript client never tries again to save a proof

Status: fixed

**Found by** reading the client's code, in independent testing of the clients.

**How it showed.** A head that was proven while the state disk was full stayed in memory alone, even once there was room. After a restart the client had no proof of it, so its loss would go untold.

**Cause.** `Heads.note` saves only a head that is newer than the one in memory, and forgot that a write had failed.

**Fix.** The client remembers which heads the disk has refused. It tries again each second, and when it is closed.

**Test.** "a head that the disk has refused is saved later, unless its loss has been acknowledged", in `clients/typescript/test/vectors.test.ts`.

**Cost.** One failing write each second while the disk is full or read-only. The timer does not keep the process alive.
