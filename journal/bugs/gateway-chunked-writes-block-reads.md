# Small chunked writes used up the gateway's room

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** 64 writes of 5 bytes, with no `Content-Length`, waited for a shard that was down. A read of a sound shard then took 29 s.

**Cause.** A body of unknown length was charged 1 MiB until its verdict.

**Fix.** What the body did not need is given back once it has been read, as for a read.

**Test.** `gateway.TestAWriteOfUnknownLengthHoldsOnlyWhatItHasRead`.

**Cost.** None.
