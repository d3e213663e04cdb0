# A salvage gave up on a copy with one flipped bit, and lost contents that it had intact

Status: fixed

**Found by:** Independent testing of the fixes to damaged stores.

**How it showed.** Two disks were left, each with one flipped bit in another version of 30,000 bytes. The salvage lacked one of them, and said `NOT READ: node-2: EOF` of a node that ran. The second release saved both.

**Cause.** There were two. A store looks up each of a chunk's 32 positions alone, and those that are absent all land in one block. If that was damaged and under 32 KiB, Pebble searched it for the flipped bit each time,
so the node closed the connection before it had the answer. The salvage then asked that copy for no later contents either.

**Fix.** The store checks every block of 256 bytes or more before Pebble sees it (`store/rotten.go`). If a copy fails to send a chunk but still makes its offer, the salvage asks once more, and keeps it for later chunks either way.

**Test.** `store.TestARottenValueIsReportedBeforePebbleSearchesIt` and `scenario.TestASalvageKeepsALenderThatFailsToSendOneChunk`.

**Cost.** A second CRC of each block that is read from the disk. A copy that makes offers and times out on chunks costs two time-outs for each.
