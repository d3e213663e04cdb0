# Behind a linked directory, the archiver reported no lag while a restore found no archive

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

An epoch's directory was moved, and a link left in its place. The archiver wrote a full copy every 11 s, with a lag under 3 s.

## Cause

Writes followed links, and listings did not. The lag did not depend on a listing.

## Fix

Listings follow links. A link that leads nowhere is an error, since a restore would otherwise take an older epoch. The lag [waits for a listing](archiver-writes-past-lost-segments.md).

## Test

`place.TestAListFollowsLinksAndFailsAtOneThatLeadsNowhere`.

## Cost

None that we know of.
