# A removed node's folder can pose as a node, and its signatures verify

Status: fixed

## Who found it

A review of the journal.

## How it showed

After `node remove`, the CA still accepted the node's two certificates. Whoever had the folder could answer appliances as a node, and sign proofs that `verify` took. The folder also had `root-keys`.

## Cause

Clients and verifiers went by the CA's signature alone. Only nodes knew of the removal.

## Fix

Unless the folder is said to be destroyed, `node remove` has the CA disown the node. It goes by name, since nobody may know a dead node's keys, and a name is never used again.

- The signed names are a value of the map, and go to clients with each list of nodes. A client keeps them in its state directory, and refuses such a node for calls and for renewals.
- `ca.pem` is reissued under the same key, with the names. `verify` says unknown for that node's proofs, since its key can sign any date. A later `--folder-destroyed` makes them count again.
- `status --strict` fails until the node is disowned and the root key is changed. The command itself still exits 0, since the usual next step is to destroy the folder, and scripts rely on that.

These were weighed, and not built:

- Having the node erase its keys is useless, since a stolen one won't, and it [could lose a shard's last copy](secrets-stay-exposed.md).
- Names on a node's word alone would let the thief shut the honest nodes out for good.
- Sending the whole certificate would add over 400 bytes to every greeting, where the names add 64 and their own length.
- A client's stored proofs still count as evidence of a rollback, whoever signed them. Refusing them would blind every client that last spoke to that node.

News can't reach a client that hears only the thief, or a verifier with an earlier `ca.pem`, and release 0.5 ignores it. [A restore, a new profile and an old CA's client](restore-forgets-a-disowned-node.md) got it later.

## Test

`e2e.TestClientsRefuseARemovedNodeWhoseFolderMaySurvive`, `e2e.TestARemovedNodesProofsCountOnlyIfItsFolderIsDestroyed` and `knowledge.TestOnlyTheCADisownsANodeAndForGood`.

## Cost

Such a removal needs `ca.key`. The node's genuine proofs can't be verified any more, and `lookup` gives fresh ones.
