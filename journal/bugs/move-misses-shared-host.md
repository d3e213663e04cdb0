# `move` put an anchor on a node's host

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** Two names for one host, which `init` refuses, were accepted.

**Cause.** `NewAddresses` did not call `CheckAliases`.

**Fix.** It calls that for the machines whose address changes.

**Test.** `topology.TestMoveSeesTwoNamesForOneHost`

**Cost.** None that was measured. It is on no path that a commit takes.
