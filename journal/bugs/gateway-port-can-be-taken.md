# A local user can take a stopped gateway's port

Status: fixed

**Found by:** A reading of the project's own journal.

**How it shows.** That user reads what callers send, and can make up answers. With `--token-file`, the token that they learn goes on working.

**Cause.** Plain HTTP gives a caller no way to tell who listens.

**Why plain HTTP had no fix.** They are given while no gateway runs, so only the caller could notice, with TLS or a challenge that plain callers lack. A socket has no such hole, and without `--token-file` each start has a new token.

**The kept token.** The thief's request is the same as the caller's. Only its user differs, which Linux can tell for a loopback connection. Serving just the users who may read the token's file was considered, and not built: it would shut out callers that were given a copy of the token, or that have its group only from their service manager or container.
The second release's manual promised service to whoever sends the token. Such a caller and the thief are both another user who can't be shown to read the file, and both send the same bytes. So any rule that refuses the one refuses the other, and so does a new token at each start, which is the default already.

**Fix.** A port speaks only TLS, with a key that the gateway makes and keeps in its state directory. Callers pin its certificate. Whoever takes the port lacks the key, so gets no token and can make up no answer.
A certificate from the cluster's CA was rejected, since a client can't issue one, and every other gateway could then pass for this one. The certificate is no CA, so a caller that adds it to a wider store trusts nothing more.

**What remains.** A caller that skips verification.

**Test.** `e2e.TestWhoeverTakesAGatewaysPortGetsNoRequest`

**Cost.** Callers on a port change their URL and pin the certificate, and a kept token must be replaced once. Each new connection takes a handshake.
