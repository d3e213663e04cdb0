# A pipeline's reads held gigabytes, whatever its limit on bytes

Status: fixed

## Who found it

Independent testing.

## How it showed

2,500 `Pipeline.Get`s of 1 MiB, with a `done` of 10 ms, took 3.9 GiB under the default limit of 64 MiB.

## Cause

A read counted as no bytes. The connection takes each reply as it comes, and it then waited whole for the pipeline's goroutine.

## Fix

Contents count as soon as they arrive. If there is no room, the reply is dropped, and the read is made again once there is.
Reserving 1 MiB for each read, as the gateway does, would have left only 64 small reads under way.

## Test

`ledgerlock.TestAPipelinesReadsHoldNoMoreContentsThanItsLimit`.

## Cost

While `done` is slower than the network, large contents may be fetched twice.
