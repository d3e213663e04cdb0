# A key rotation made an appliance that was cut off look online

Status: fixed

## Who found it

The random lives of appliances in waves, with seed 39.

## How it showed

An appliance had been cut off for 40 s, and its connection was still open at its node. It was shown as online again, and so its old report of a hold excused it. By reading, one that a watch had found silent would have counted as applied again.

## Cause

A client puts its next heartbeat off when it gets a notice, so the node counted the silence from its last notice. It did so even if the heartbeat was overdue by then.

## Fix

The node keeps the longest silence before a notice, since the last request. If that was too long, the notices count for nothing.

## Test

`scenario.TestANoticeToADeadConnectionBringsNobodyOnline`

## Cost

8 bytes for each connection.
