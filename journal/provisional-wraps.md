# Provisional wraps: one round trip after a rotation

## The problem

After one rotation an idle client holds the active key, which was announced as the next. It fetched keys all the same, because a request with only that wrap is closed by the next rotation.
That is the usual commit of a real fleet, and costs 600 ms by satellite. A test even required the two round trips, and none followed a client through several periods.

A client that had heard nothing for half a period fetched keys too, although no rotation was due.

## Options

| Option | Outcome |
|---|---|
| Announce two generations ahead | A leaked client's keys would be good for longer, and the same gap opens one rotation later. |
| Send the new keys with the notice | The node doesn't know the client's objects, and would derive keys for a whole idle fleet at each rotation. |
| A flag on the request, on which the leader answers with keys in place of a closure | A request that is admitted before a rotation and applied after it is still closed, unless the leader holds requests behind each proposed rotation. Old nodes drop the flag, so it needs a feature level. A saved intent has no place for it. |
| **Name the next generation in the second wrap, and leave that blank** | Chosen |

To the verdict table such a request is like any with fresh keys. One rotation leaves it undecided, by the rule that already sends a request back to admission when a rotation has come between.
Two rotations, or an emergency, close it. No entry is applied differently, so there is no gate. The mark is in the saved bytes, so it outlasts a crash. Admission then finds the blank, and answers with keys.
A leader of the first release finds a wrap that does not open, which is no verdict either.

The client wraps the same data key again, and doesn't seal anew, because a resumed intent may come without its contents. The leader sends the old key for that, which any reader of the object may have.

A notice may come from a shard that has rotated before the client's own. That shard turns the request back too, or it would wait 50 ms or more.

`Keys` and notices now say when the next rotation is due, and keys count as fresh until then.

## What it gains

6,000 clients at 2,000/s, Zipf 0.9, a rotation every 5 s, over 30 s on a shared machine:

| For each commit | Before | After |
|---|--:|--:|
| Fetches of keys | 0.47 | 0.12 |
| Notices | 0.43 | 0.44 |

Clients that were idle through two rotations still fetch. With 60,000 clients at 20,000/s the servers took 286 and 251 µs a commit, against 241 and 237 without it, which is within that machine's noise: see [moving-to-the-leader.md](moving-to-the-leader.md).

## The notices stay

A client could take the time for the notice, and blank its second wrap once a rotation is due. But a shard that is late would then turn back every request, each at the cost of a second sync.
And an emergency, or rotations on request, would close the next commit of a client that was not told. So the first notice stays, and a second is sent only for a rotation that the client does not expect.

## What went wrong

An accepted loss rotates the keys once, so that clients fetch the new floor and fence. The first version skipped that fetch, and a scenario ended with an ID that was too old.
Notices and keys now carry a loss's floor while it lies ahead, and a client that sees one fetches keys as before.

A review found that the client's guess of the next generation can be wrong. A shard that has missed rotations goes from its announced key straight to the newest, so that one scheduled rotation closed a provisional request.
No test had a shard that was behind by more than one. Admission now turns such a request back too. Keeping the client from guessing would not do, since it may hear of the generation from any node.

## What it costs

- The head and fence are hints that the fetch used to refresh. They may now be up to two periods old, so a `Commit` is more often closed as `fenced` if another writer has opened the object meanwhile.
- If a crash and a rotation both overtake a provisional request, and its leader is of the first release, the client can't get the old key. It resolves the ID, which closes it unless it had committed.
- A client of the first release that finds such an intent after a rotation reports it unknown, until it is resolved.

## The TypeScript client

It fetched keys before every commit. It now follows the same rules (`src/views.ts`), with one simplification: what it knows of an object ends with its connection, so a restored cluster's keys never meet older ones.
A first version lost the old wrap's key when a leader of the first release made it fetch new keys, and closed the ID. A test with a relay in that leader's place found it.
