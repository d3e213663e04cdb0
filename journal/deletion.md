# Deletion: a commit with a fixed digest

## The problem

Nothing could be deleted. A deletion has to be a version like any other, with one verdict for its ID and a receipt that proves it.
But the first release's clients reject a statement with any new kind, bit or field. They meet receipts in `log`, `lookup`, `reconcile` and their agents, and must never take one for empty contents.

## Options

| How the receipt says it | Outcome |
|---|---|
| A new kind, or a flag | An old client could no longer read that object's history, or even open a session on it. |
| A flag beside the receipt | No proof, and a retry could not tell "delete" from "commit nothing" under one ID. |
| The contents' digest, salted, with another domain | Only a holder of the salt could tell. Replicas would need a second flag, and exports leave the salt out. |
| **A fixed digest, which no contents have** | Chosen. The chain's hash covers it, the rule for reused IDs needs no change, and `verify` needs no salt. It shows a reader of receipts that a version is a deletion, which is the point. |

The transaction still seals empty contents. So the verdict table, with its rule for keys, did not change by a line, and a leader of the first release refuses a deletion by itself: its contents lack the digest.

| What an old client gets for the contents | Outcome |
|---|---|
| The sealed transaction | "Bad proof". By reading, its agent would then back off for up to a minute, and its `audit` would report a broken chain. |
| **No transaction, as after a retention** | Chosen. It reports an error, with the wrong cause. Its agent passes over the version, and takes the next at once. |

## Decisions

- **A watch yields `ErrDeleted` with the deletion.** Without an error, a program that was only recompiled would write empty contents. It does not match `ErrNotFound` there, which in a watch means that the chain has lost a head.
- **The object's row has a flag,** so a listing reads no receipts. An old replica would not set it, so deletions wait for [feature level 1](feature-levels.md).
  A client can't change the map, so the leader puts the level in use for it, after asking every node.
- **A client asks before its first deletion.** A refusal of a request that has been sent is no verdict, so during an upgrade `delete` would have ended in "unknown".
- **The command refuses what is not there; the library does not.** "Committed" for a misspelt name would be read as the end of the object that was meant. A program gets the simpler rule, with no read before it.
- **Collection needed nothing.** A deletion replaces the contents before it, and a contents retention drops those.

## The checks

The checker stands a marker in for a deletion's contents, so its rules for IDs, reuse and exactness cover deletions unchanged. One simulated change in ten is a deletion.
