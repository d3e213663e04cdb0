# A client that full nodes turned away came round too slowly

Status: fixed

**Found by:** the scenario `dead-connections`, in CI, before [the bucket](../one-bucket.md) was released.

**How it showed.** The last of 50 appliances had its head after 71 s, where the bound is 60.

**Cause.** A dial that a full node ended had the price of a handshake, and so came only every 5.6 s. The client must go round its nodes until one has room.

**Fix.** A try that is refused costs at most one. The last appliance then took 19 to 21 s, in three runs.

**Test.** `link.TestATryThatIsTurnedAwayAfterItsHandshakeCostsAtMostOne`.
