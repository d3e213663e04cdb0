# Nodes go on serving reads that their callers have given up

Status: open

## Who found it

A review of tests that had been made lighter after they failed.

## How it showed

In the drill on separate machines, an audit that read 6,000 chains at once had read 82% of them when its 3 minutes ended. The same history took a minute when it was paced. The audit was then made lighter, and still is.

Known issue: A node still reads and sends the reply to a read whose caller has given up, unless the connection has closed. A crowd of long history reads with short time-outs can so spend the cluster's time on replies that nobody takes. Pace such reads, or give them long time-outs.

## Cause

No message says that a call has ended, and a request has no deadline. A node skips the disk only for a connection that has closed or is overdrawn, and a leader can't see either for a forwarded read.

## Fix

None was tried, for lack of time. `Unwatch` could withdraw any call by its tag, and older nodes would ignore that. The client would have to send it, and a forwarding node pass it on.

## Test

`TestReadThatWasGivenUpIsNotAnswered` in `internal/testing/scenario` is expected to fail. It shows the waste for one read, and not the collapse under a crowd.

## Cost

None.
