# Lost contents kept an idle cluster busy, and held up its archive

Status: fixed

## Who found it

Independent testing.

## How it showed

About 1,300 old versions had no intact copy. The idle cluster took 1.5 cores and made over 100 connections a second, without end. An archive's base of 3 MB was not ready after 120 s.

## Cause

A replica asked every peer for every lost chunk every 3 s, on a new connection each time. It believed their answers for only 600 ms, so a page of records ended at each lost version, and waited for the next attempt.

## Fix

The answers hold for as long as the nodes are as they were (`scrub/lost.go`). A node with lost contents reads each node's status every 3 s. A restart, a replica that comes, goes or is repaired, or any mended contents, has it ask for everything again.
Otherwise it asks for one chunk in 600 ms. A step's requests to a node share a connection. A node of 0.6 hangs up after one, and is dialed again.

The first try doubled the rest between a chunk's attempts. Two tests refused that: a disk may read again what it could not, and no status shows it.

## Test

`scenario.TestContentsThatNoNodeHasAreSeldomAskedForAndHoldUpNoReaderOfRecords`. In the first case, the base was then ready in 57 s on an overloaded machine, and the three nodes settled at 0.3 cores.

## Cost

The first search is as long as before: the node with the damaged store took a core for 80 s. If a peer's disk recovers by itself, a replica that lacks many contents finds that later. Once it has mended one, it asks for all.
