# A local user can take a stopped gateway's port

Status: open

**Found by:** A reading of the project's own journal.

**How it shows.** That user reads what callers send, and can make up answers. With `--token-file`, the token that they learn goes on working.

**Cause.** Plain HTTP gives a caller no way to tell who listens.

**What was considered.** A socket has no such hole, and without `--token-file` each start has a new token. Closing it on a port needs TLS or a challenge in every caller, which has not been built.

**Test.** `e2e.TestAGatewaysKeptTokenIsNoUseToWhoeverTookItsPort`, which is expected to fail.

Known issue: While a gateway on a TCP port is down, another local user can take the port, make up answers, and learn a token that `--token-file` keeps. Listen on a socket.
