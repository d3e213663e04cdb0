# A turn ran out because its writer ignored the answer to an earlier copy

Status: fixed

## Who found it

The simulator, in `TestFarWriterGetsItsTurnOnSlowDisks`. Release 0.4 fails it with 5 of the first 60 seeds.

## How it showed

One turn lapsed, just after slow disks had caused an election.

## Cause

A node turned one copy of a request away while it had no leader, and kept another. The client sent the request again under a new tag. The kept copy was refused first, and brought a turn, but nobody awaited its tag. The new copy was still in the log when that turn ran out.

## Fix

A call also takes the answer to its earlier tag on the same connection. A request whose connection has closed starts no turn. We tried the second rule first, and alone it mended none of the failing seeds.
Seed 13 then showed another cause: a turn's clock stood still only for a late copy of the holder's attempt, and not for the next attempt behind it. It now waits for the later one.

## Test

That test, with many seeds.

## Cost

A connection remembers up to 64 old tags.
