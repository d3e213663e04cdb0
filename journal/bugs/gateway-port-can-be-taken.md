# A local user can take a stopped gateway's port

Status: open

**Found by:** A reading of the project's own journal.

**How it shows.** That user reads what callers send, and can make up answers. With `--token-file`, the token that they learn goes on working.

**Cause.** Plain HTTP gives a caller no way to tell who listens.

**Why the gateway can't stop made-up answers.** They are given while no gateway runs, so only the caller could notice, with TLS or a challenge that today's callers lack. A socket has no such hole, and without `--token-file` each start has a new token.

**The kept token.** The thief's request is the same as the caller's. Only its user differs, which Linux can tell for a loopback connection. Serving just the users who may read the token's file was considered, and not built: it would shut out callers that were given a copy of the token, or that have its group only from their service manager or container.
The second release's manual promises service to whoever sends the token. Such a caller and the thief are both another user who can't be shown to read the file, and both send the same bytes. So any rule that refuses the one refuses the other, and so does a new token at each start, which is the default already.

**Test.** `e2e.TestAGatewaysKeptTokenIsNoUseToWhoeverTookItsPort`, which is expected to fail.

Known issue: While a gateway on a TCP port is down, another local user can take the port, make up answers, and learn a token that `--token-file` keeps. Listen on a socket.
