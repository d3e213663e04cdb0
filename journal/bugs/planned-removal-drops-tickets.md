# The planned removal of a node stalls a fleet

Status: fixed

**Found by:** Independent testing.

**How it showed.** With 8,000 clients on one core, `node remove --folder-destroyed` raised p99 to between 4.3 and 10 s. Every client made a handshake.

**Cause.** Each removal dropped the ticket keys, since the node's folder has them. But an admin's confirmation that the folder is destroyed was already trusted for the root key, which wraps them.

**Fix.** At feature level 5, a node that is shut out with that confirmation leaves the ticket keys alone (`mayHaveLeaked` in `control/tickets.go`). A confirmation that comes later is too late for them.

**Test.** `scenario.TestTicketsOutlastTheRemovalOfANodeWhoseFolderIsDestroyed`

**Cost.** If the confirmation is false, the folder's thief can act as any client for up to 8 days, unless the root key is changed or an emergency rotation is made.
