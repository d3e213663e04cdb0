# An expired certificate went on committing

Status: fixed

**Found by:** Independent testing of short-lived certificates.

**How it showed.** A client that had connected before its certificate expired was served for as long as it kept the connection, which for an agent is months.

**Cause.** Only the handshake read the expiry.

**Fix.** A node compares it with the cluster's time at each request and each watch's news, and sweeps idle connections each minute. It closes the connection and denies nothing: a client whose profile was renewed presents the new certificate at its next handshake, which a denial would have stopped it from making.
Connections between machines were left alone at first. A node's or an anchor's listener now ends those too, within a second. The cost is that a missed renewal stops a machine at once, and not at its next dial.

**Tests.** `scenario.TestACertificateThatExpiresEndsItsConnections`, `e2e.TestAMachineLosesItsOpenConnectionsWhenItsCertificateExpires` and `e2e.TestAnExpiredCertificateIsNotServedOnAnOpenConnection`.
