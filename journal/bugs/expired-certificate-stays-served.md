# An expired certificate went on committing

Status: fixed

**Found by:** Independent testing of short-lived certificates.

**How it showed.** A client that had connected before its certificate expired was served for as long as it kept the connection, which for an agent is months.

**Cause.** Only the handshake read the expiry.

**Fix.** A node compares it with the cluster's time at each request and each watch's news, and sweeps idle connections each minute. It closes the connection and denies nothing: a client whose profile was renewed presents the new certificate at its next handshake, which a denial would have stopped it from making.
Connections between machines are left alone. Ending those would turn a missed renewal into an outage at that very second, and a machine is shut out by removing it.

**Tests.** `scenario.TestACertificateThatExpiresEndsItsConnections` and `e2e.TestAnExpiredCertificateIsNotServedOnAnOpenConnection`.
