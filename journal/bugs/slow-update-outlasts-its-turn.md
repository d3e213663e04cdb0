# An Update on a slow link outlasted its turn

Status: fixed

## Who found it

It is what remains of [a Put that starved on a slow link](slow-link-put-starves.md).

## How it showed

In the simulator, an `Update` whose upload takes 7 s never commits beside a writer that commits every 2 s.

## Cause

Its contents depend on the head, so each attempt must read and upload afresh, and nobody else may commit meanwhile. A turn lasts at most 5 s.

## Fix

The turn's 5 s start afresh while the holder's bytes arrive, for up to 5 minutes. The client reports a slow download to the leader. Its node reports a slow upload, since the client's own report would wait behind that.
The report was at first a field of the request, which a forwarding node left out. An `Update` passed with the default seed all the same, and failed with most others.

No fix keeps the other writers' bound of 5 s. Either they wait for the whole transfer, or the `Update` loses.
Keeping the ciphertext, which mends a `Put`, does not help, since the next attempt has other contents.

We tried turns of up to 30 s. Each row is one simulated run of 120 s, beside a near writer that pauses 2 s between commits.

| The `Update`'s upload | Longest turn | It commits after | The near writer's commits | Its longest wait |
|---|---|---|--:|--:|
| 3.5 s | 5 s | 22 s | 57 | 2.5 s |
| | 30 s | 15 s | 58 | 2.6 s |
| 7 s | 5 s | Never | 36 | 4.6 s |
| | 30 s | 22 s | 57 | 5.6 s |
| 21 s | 5 s | Never | 52 | 4.5 s |
| | 30 s | 92 s | 35 | 19.5 s |

A turn that is a little too short is bad for both, since the others wait in vain during each attempt. But a longer limit only moves that point, and makes one slow link every writer's wait.
1 MiB takes over two minutes at 64 kbit/s, and a writer that died would cost the others that long.

| Other option | Why it was not built |
|---|---|
| Keep the ciphertext if the function returns the same contents | The test would pass, since its function ignores the head. An `Update` that needs the head would starve as before. |
| Read and upload later attempts as differences | This would serve small edits of large contents at no cost to the others, and is what we would try next. The leader would have to rebuild and seal the contents before admission. It does nothing for a large change, or for a caller that has turned compression off. |

## Test

`scenario.TestUpdateOnASlowLinkGetsItsTurn`, and the others in `turns_slow_links_test.go`.

## Cost

The other writers wait for one whole download and upload. With 7 s for each, a near writer waited 13.5 s in the simulator. A transfer that stops still costs at most 5 s.
The TypeScript client at first sent no such reports, and put `persists` after the contents, where a node can't see it during an upload. Its `links.test.ts` now has a loop with a slow download.
