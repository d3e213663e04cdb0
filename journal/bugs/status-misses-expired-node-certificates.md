# `status --strict` passed with every node's certificate expired

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** The nodes' connections stayed open, so nothing failed until a machine was restarted.

**Cause.** A status showed an expiry only as the error of a new dial.

**Fix.** Each node reports when its own certificates end, and a past date is a problem. Anchors were suspected too, but only a dialer's certificate is judged for expiry, and they never dial.

**Test.** `e2e.TestStatusNamesANodeWhoseCertificateHasExpired`

**Cost.** One more field in a node's status.
