# The TypeScript client uploaded every commit that had timed out

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** On an uplink of 100 kB/s, a commit of 1 MB was tried 12 times with a time-out of 1 s. All 12 MB were uploaded, and no call got through for 109 s.

**Cause.** Each request went into the socket's buffer at once, and nothing can be taken back from there. The Go client's fix for this had left out the TypeScript client.

**Fix.** While 256 KiB may still be on their way, a request waits for a Ping to show that they have arrived. A call that ends meanwhile has sent nothing.

**Test.** "calls that time out behind an upload send nothing", in `clients/typescript/test/links.test.ts`.

**Cost.** Large commits that are made at once are a round trip apart. That was not timed.
