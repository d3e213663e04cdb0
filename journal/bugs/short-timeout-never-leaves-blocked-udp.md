# Once UDP is blocked, a command with a short time-out fails for the rest of its ticket's life

Status: fixed

**Found by:** Independent testing of 0.6.

**How it showed.** A job ran `get --timeout 1s`, 100 ms from the cluster, which is enough for a cold run over TLS. Once a firewall dropped UDP, all 30 later runs failed. A ticket lasts up to 7 days.

**Cause.** A ticket is saved as not proven only after a fallback, which needs TLS to have answered in the same process. A run that ends while its probes are unanswered saves nothing, so the next starts from a proven path again.

**Fix.** A process that ends amid a silence saves that with its ticket, and the next one starts at another node. After two such processes the path is unproven, so the third dials. A node's word that it is behind is no silence.

**Test.** `scenario.TestShortRunsLeaveUDPOnceItIsBlocked`.
