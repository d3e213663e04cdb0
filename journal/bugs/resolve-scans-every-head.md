# Each Resolve searched all heads while it held the state directory

Status: fixed

**Found by:** independent testing of the core, under load. It came with the check for a misspelt object.

**How it showed.** A gateway that had written 60,000 objects took 76 s for 3,000 resolves of other objects, and its commits took a second meanwhile. The second release took 1.5 s.

**Cause.** The check looked for the ID in every head's proof before it asked the cluster, and held the mutex that each write needs.

**Fix.** The search no longer holds the mutex. A client with over 1,024 heads first reads the object, and searches only if that has no version.

**Test.** `intent.TestASearchForAnIDHoldsUpNoSave`. The order of the read and the search was checked only on real processes.

**Cost.** Such a client makes one more round trip to resolve an ID on an object that it has no proof of.
