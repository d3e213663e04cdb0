# A rehearsal has a CA of its own

## The problem

An admin restored a backup on a spare machine, made one test commit, and deleted the copy. The next plain `get` against the real cluster halted a shard for good.
Both admins were called `admin` in one cluster ID, so they shared a default state directory. It held a valid proof of a version that the real shard lacked, from a later epoch.
That is exactly what a real restore leaves behind, and halting on it is right. Nothing told the two apart.

The checks missed it because each gives its clients a state directory by name, and the one test with two restores shares that on purpose.
None ever used the default directory, or started the original again after a restore had served an admin.

## Options for the mark

The mark had to hold against nodes, clients and `verify` of the first release, without changing how any entry is applied.

| Option | Outcome |
|---|---|
| A field in the statement, or a range of epochs | Old nodes judge it as any other proof, and new ones would apply the entry differently. |
| A parameter in the signer's certificate | Old nodes ignore unknown parameters, and halt. |
| A new role for the signer, under the real CA | Old nodes refuse the proof. But real profiles still connect to the rehearsal, and get as far as a commit before they refuse its receipt. The rehearsal's admin would hold the real CA's key, and be an admin of the real cluster. |
| A new cluster ID | Every stored binding covers the ID, so the backup would not verify. |
| **The same ID under a new CA** | Chosen. Every release already refuses a certificate from another CA, in the handshake, at the admission of evidence, and offline. The rehearsal needs no real key, and can run beside the real cluster. |

The price is that real profiles can't be tried against a rehearsal. We took that as the point.

## State directories

A rehearsal's clients use a subdirectory even of a directory that the user names, because `LEDGERLOCK_STATE` is easily left set. Sharing would no longer halt anything,
but that client would be stuck with a proof that the real shard refuses. Refusing the shared directory was the other choice, and only makes the user do the same by hand.

A real restore's admins get their own default directory, by a tag in their certificates. A named directory is still shared, since that is how an admin learns of a loss.
Renaming the admin would also have covered the first release's command, but not the admins who are enrolled later.
A profile from before the restore keeps its directory, as every appliance must. So a restore without `--rehearsal` can still halt its original through such a profile, and should.

## No way to dismiss a halt

We weighed a command that clears a halt whose proof is from another epoch. The shard can't tell an unmarked rehearsal from a real restore, after which it must never serve again.
So there is none, and an admin gets the evidence instead: see [halt-detail.md](halt-detail.md).
