# Replacing a leaked CA: list the keys, and change the nodes' certificates last

## The problem

The CA's key could not be changed, so after a leak the only way out was a new cluster. Three things make this harder than a routine rotation.

- The thief can make any certificate, with any date. No signature of the old CA means anything, and the thief is an admin of the cluster.
- An appliance trusts only the CA in its profile, for the node's certificate and for every proof. 60,000 of them take days to get new profiles.
- Proofs that were saved years ago must verify offline, and the thief's must not.

## Options

| Question | Option | Outcome |
|---|---|---|
| How do machines learn of the new CA? | Through the map | No: the thief could announce a CA too, and lock the owner out. |
| | **From `ca.pem` in their folders** | Chosen. Whoever can write there owns the machine anyway. |
| How does a node serve both kinds of profile? | Two certificates, chosen by the client's server name, and every root signed twice | It doubles the signing on the commit path, and a forwarded reply would need both proofs. |
| | Cross-signing | The first release checks only the first certificate of a chain, against one CA. |
| | **The node keeps its old certificates, and the new CA lists their keys** | Chosen. Old profiles accept the signature, and new ones the key. The commit path does not change. |
| Where is the list? | In a second file, or a new field of the profile | Every place that copies the CA would need it, and the first release refuses unknown fields. |
| | **In the CA's own certificate, as URIs** | Chosen. It travels wherever `ca.pem` does, and Go, Node and openssl all read it without an ASN.1 parser. |
| What is listed? | Certificates' hashes | A renewal makes a new certificate for the same key, so older proofs would have failed. |
| | **Role, name and key** | Chosen. It also lets `retire` certify a node whose folder is elsewhere. |
| When does a node stop serving the old CA's clients? | On a flag, or a second block in `ca.pem` | Our first design. It can disagree with the node's certificate. |
| | **When its own certificate is the new CA's** | Chosen. Those clients could not accept it from then on anyway. |
| How do open connections end? | A restart | Copying one file everywhere would restart every machine at once. |
| | **The listener closes those that it would now refuse** | Chosen. Appliances keep theirs through the rotation. |

## What it costs

The list adds about 80 bytes for each key to the CA's certificate, and so to every profile. Each accepted connection keeps its role, name and issuer for the listener.
Between the two steps a client's handshake checks its certificate twice.

A client of the first release knows no list, so it can use a new profile only once the nodes have new certificates.
At first the thief could pose as a client until then. We weighed holding such clients to the register, but the first release's clients are not in it, so a thief would simply take a new name.
`renew` does check the register, since there a forged profile would be made good for ever.

## Listing the clients

Feature level 2 gave the cluster a place for a long list, the [access log](access-log.md).

| Question | Option | Outcome |
|---|---|---|
| Where is the list? | In the CA's certificate | Tried before: 6.2 MB for 60,000, in every profile. |
| | In a file in each node's folder | An admin who copied only `ca.pem`, as the manual had always said, would shut out the fleet. |
| | **In the access log, in parts that the new CA signs** | Chosen. It is stored before the new CA is written, so no node has the CA for long without it. The thief can append parts too, but only under another key. |
| What is listed? | The key's hash, with the rights beside it | It needs a second parser of rights, and a rule for a key with two certificates. |
| | **16 bytes of the hash of the key and the identity's URI** | Chosen. The name, the rights and the revocation number are then fixed, and a renewal keeps the hash. A million take 16 MB. |
| Whose word? | The cluster's register | The thief could write to it. It only counts those who would be shut out. |
| | One file of every key that the admin has ever certified | A second rotation would list keys again that were given up in the first. |
| | **A file for each CA, and `--clients`** | Chosen. |
| Who checks? | Each request, as for revocations | It would cost every commit something, for a few days in a cluster's life. |
| | **The listener** | Chosen. It hashes each certificate once, since the CA may change while the connection lasts. |

A node that lacks the list closes an old client's connection without a TLS alert. With one, the client would take itself for denied, and not try another node.
The CA's certificate says whether it has a list, so a rotation that the previous release began goes on serving its clients after an upgrade.

## What went wrong

The first version listed whatever keys answered under the names in the map, even with the machines' own folders at hand. But the thief can move a name to another address,
and `status` then shows only familiar names. That key would have signed proofs for ever, and the real node would have been shut out. A folder now has the last word.
A machine whose folder is elsewhere is still taken on the network's word: refusing it would stop the rotation for an owner who keeps no copies.

A rotation after a restore lists none of the first cluster's signers. An appliance that had proof of a lost version then had its evidence refused, so it could neither learn of the loss
nor acknowledge it, and its object was unusable for good. Evidence from an earlier epoch can't halt a shard, so after a rotation it needs no good signature.
The price is that a client can have the loss of a made-up head stated, which means nothing without that head's receipt.

The test that commits throughout got "the proof's signer is unknown" twice, at the retirement. The appliance had its new profile on disk, but reads that only when it dials.
The node began to sign with its new certificate some milliseconds before it closed the old connection. A client that can't accept a signer now reads its profile again first.
