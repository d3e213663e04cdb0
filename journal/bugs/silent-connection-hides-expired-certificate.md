# A silent connection hid that the client's certificate had expired

Status: fixed

**Found by:** Independent testing of the clients. No release has it: it came with the fix for [overloaded fleets](overloaded-fleet-collapses.md).

**How it showed.** A gateway's certificate expired, and a proxy then forgot its connection. Every call waited out its time, and said that the node did not answer. The client shook hands seven times a second.

**Cause.** A client leaves a silent node only for one that answers a ping. The refusal of such a trial ended only the calls that had no connection.

**Fix.** Once every address has failed, and the silent node's own or most of the profile's for good, the silent connection is closed, and its calls end with that reason.
The first fix did so after any refusal, so one node with a wrong clock ended the calls to others that were only slow. Those calls now wait, and name the refusal if their time runs out.

**Test.** `ledgerlock.TestSilentConnectionHidesNoExpiredCertificate` and `ledgerlock.TestOneNodesRefusalEndsNoCallOnASilentConnection`.

**Cost.** None.
