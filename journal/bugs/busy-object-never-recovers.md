# After one short stall, a busy object never committed again

Status: fixed

## Who found it

Independent testing with a record of clients' calls.

## How it showed

120 appliances each updated one object every 4 s, with a deadline of 3 s. After one stall of 4 s, no call committed for as long as they kept their pace.

## Cause

The line of writers kept calls whose callers had left. Each got a turn of 200 ms or more, so only five drained in a second, and the line stayed longer than the deadline. Lapses were counted for each name, and each appliance had its own.

## Fix

A write says how much longer its caller will wait, in `Request.patience_ms`. A call that reaches the front after that is answered `BUSY`. That alone would not do, since the first live call of an overlong line is always about to end. So a call that has less time left than its turn, and has used half of its time, goes to the log, and the line does not wait for its next try.

For clients that state no time, all the writers that wait are presumed gone once the turns of four names in a row have lapsed. The count then starts again, so live writers get their turns back.

## Test

`TestBusyObjectRecoversFromAStall` in `internal/testing/scenario`, with deadlines and with cancellation. Without the fix, none of 90 writes commits long after the stall.

## Cost

About 4 bytes in each write that has a deadline. Older nodes ignore the field. A live writer that is presumed gone loses one attempt and its place. Speed was not measured.
