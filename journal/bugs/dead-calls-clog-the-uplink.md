# Calls that had timed out were still uploaded

Status: fixed

## Who found it

Independent testing with a record of clients' calls.

## How it showed

An appliance repeated a `Put` of 1 MiB with a deadline of 3 s while its uplink was slow for 50 s. Its calls went on timing out for 44 s after the link had recovered.

## Cause

Each request was copied into the connection's queue at once, and could not be taken back.

## Fix

While more than 64 KiB wait to be written, requests wait as calls. One that ends meanwhile is never sent, and stays unknown, with its intent. A request that has started, or that the kernel has taken, is still sent whole.

## Test

`TestCallsThatEndInTheQueueAreNotSent` in `internal/testing/scenario`. Without the fix, the client sends 4 MiB where 1 MiB had started.

## Cost

A goroutine while a connection is behind. The effect on a pipeline's throughput was not measured.
