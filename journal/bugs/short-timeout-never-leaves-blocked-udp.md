# Once UDP is blocked, a command with a short time-out fails for the rest of its ticket's life

Status: open

**Found by:** Independent testing of 0.6.

**How it showed.** A job ran `get --timeout 1s`, 100 ms from the cluster, which is enough for a cold run over TLS. Once a firewall dropped UDP, all 30 later runs failed. A ticket lasts up to 7 days.

**Cause.** A ticket is saved as not proven only after a fallback, which needs TLS to have answered in the same process. A run that ends while its probes are unanswered saves nothing, so the next starts from a proven path again.

**To try.** Have `closeDatagrams` save the ticket as not proven if a probe is unanswered. That must not bring a handshake from every command that times out in an overload.

**Test.** `scenario.TestShortRunsLeaveUDPOnceItIsBlocked` is expected to fail. One of ten runs must succeed.
