# Many `Update`s of one client on one object fall to a few commits a second

Status: fixed

## Who found it

Independent testing.

## How it showed

1,000 goroutines of one client updated one counter. After about 5 s, commits fell from 60 to about 4 a second. 100 goroutines got 130 to 160 throughout.

## Cause

A call that waits in the leader's queue is sent again after about 2 s, and each copy counts toward its name's share. Over that share a copy gets `BUSY`, though its writer has a place.
The client then backs off under a new tag. By reading, it drops the answer that brings its turn, so the object stands idle until that pause ends.

## Fix

A call that takes turns ignores `BUSY` while another of its copies is unanswered, since that one may have its place. It is still sent again at doubling intervals.

## Test

`scenario.TestManyUpdatesOfOneClientKeepTheirObjectBusy`
