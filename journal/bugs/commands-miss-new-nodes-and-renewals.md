# An appliance that only ran commands missed new nodes and renewals, and was locked out

Status: fixed

## Who found it

Independent testing.

## How it showed

A job ran `get` every second with a saved ticket. It never learned of moved nodes, ignored `issuer replace`, and did not renew after `issuer allow`. It lost its cluster once the old nodes, the old issuer or its certificate had gone.

## Cause

Only a pong brought that news, and a command had closed before its pong came. The stamp that prompts a probe also left out whether the caller may or should renew, and a pong's news was never saved.

## Fix

The stamp covers the caller's own greeting, and each reply says whether to renew. `Close` fetches the greeting if the last stamp was new, and the ticket's file keeps it. `internal/client/link/news.go` has the rule.
Dropping the ticket at each new stamp would have been simpler, but every `node add` would then cost the whole fleet a handshake.

## Test

`scenario.TestOneCommandLearnsOfANewNodeWithoutAHandshake`, `scenario.TestOneCommandRenewsUnderANewIssuer`, `scenario.TestOneCommandRenewsOnceThatIsAllowed` and `sim.TestAnApplianceThatOnlyRunsCommandsLearnsOfANewNode`.
The simulator's storms alone did not show it in 150 seeds.

## Cost

One command after each change takes a round trip more. A node looks the caller up in the register for each reply by datagram.
