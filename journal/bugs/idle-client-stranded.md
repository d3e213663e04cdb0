# An idle client loses the cluster after its node vanishes

Status: open

## Who found it

It was a known issue, and independent testing of the operator's commands showed it on real processes.

## How it showed

An idle gateway's node lost power, and all three nodes were then replaced. The gateway knew no address that was left.

Known issue: An idle client whose node vanishes without closing the connection hears of no new nodes until its next call. If every node that it knows has been replaced by then, it can't find the cluster. Put DNS names or a load balancer in profiles, or reuse an old address.

## Cause

An idle client sends nothing, so it does not notice that its connection is dead, and hears no new list of nodes.

## Fix

None was tried, for lack of time. Keep-alives and a prompt dial would narrow the window to their period, at a cost on metered links.

## Test

`TestIdleClientReplacesADeadConnection` in `internal/testing/scenario` is expected to fail. It shows that the client never dials, and does not replace the nodes.

## Cost

None.
