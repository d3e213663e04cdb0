# Joining by a token, and renewing without an admin

## The problem

In a trial with 500 agents, a new appliance needed files carried both ways, or a service that held `admin.toml` and `ca.key`.
Renewing took a cron job and a second agent, and an appliance that was off past its expiry could not return. So everyone took ten years.
Existing CAs allow no intermediate, and `ca.key` must stay offline.

## The design

We built only the chosen options. The others were weighed on paper.

| Question | Option | Outcome |
|---|---|---|
| What is a token? | A password, of which the cluster keeps a hash | Whoever poses as a node gets it. |
| | **An Ed25519 key, with the CA's key and the addresses** | Chosen. The cluster, its backups and its archive have only the public key. A signature is good for one name and one key. |
| How does an applicant connect? | With no certificate, or with its expired one | Every later check would need an exception, and old clients would get another error. |
| | **With a self-signed certificate, for one request** | Chosen, for joining and renewing alike. TLS proves the key. An expired certificate still opens nothing, and the connection reaches no event loop. A renewal costs one more handshake, and then a new connection. |
| What makes an online certificate count? | A signature of the CA on the issuer | A stolen issuer could then make any client, and replacing it would need `ca.key`. |
| | **The register has a digest of its key, name and rights, under its CA** | Chosen. A stolen issuer forges only dates. Proofs of authors are signed by nodes, so they verify offline as before. |
| Where is the issuer's key? | In the access log, wrapped | Backups and archives would have it. |
| | Derived from the keyring's secret | That never rotates, so one leak would open every later issuer. |
| | **In the control group's state, under the root key** | Chosen. It is never wrapped again. A new root key drops it and a restore lacks it, and in both cases the next round makes another. |
| Who decides a race? | The control group, with an index of names | It has none, and enrolments, restores and upgrades would all have to fill one. |
| | Whoever folds the log, from a record of attempts | The admin log would list joins that lost. |
| | Compare and swap on the log's number | One node would win each round trip, and distant ones would starve. |
| | **Any node judges by its copy, and the group checks the changes since** | Chosen. Both use the same function, and the log has only facts. |
| Is each renewal recorded? | Yes | A million names take 18 MB a time, or about 650 MB in five years with certificates of 90 days. Every restore would find changes missing. |
| | **Only a key's first, and one with other rights, term or CA** | Chosen. The price is that `clients` can't show these expiries. |
| Do enrolled clients renew at once after an upgrade? | Yes | A profile that was made to last an hour would last for ever. |
| | From the first token or grace on | Built first. Making a token for appliances then gave a contractor's week no end. |
| | Only if the certificate says so | Every appliance that is already in the field would need a new profile. |
| | **Those that `issuer allow` names** | Chosen, with `enroll --no-renewal` for exceptions. |
| Where does a renewed certificate go? | In place of the old one | A program of the previous release could no longer load a profile that it shares. |
| | **After the CA's, in the same field** | Chosen. That release reads the first block only. A read-only profile's goes into the state directory. |

## What a name must not reach

- `fleet/{name}-config` lets `a` cover `a-config2`, and `{name}/` lets a name be any top directory. Such templates are refused, and names are ASCII without a slash.
- Under `fleet/{name}/`, the name `shared` would write what the others read as `fleet/shared/`, and `17` would take the objects of a client called `store-17`. The table keeps the text before the name in each prefix, so this check takes a few searches however many names it has.
- Renewal takes its rights from the register. Whoever joined as `ci` would so get what an admin later enrolls for the real `ci`. `enroll` now refuses a joined name without `--joined`, and an enrolment that did not know of the join widens no joined key.

## Replacing the CA

The new CA lists clients from the admin's own notes, which can't have a joined key. So the admin notes its tokens, and the keys come from the log. A thief who is an admin can make tokens, but can't use the owner's.
A thief with `ca.key` can also pose as a node, and record a join under the owner's token. So each join keeps the token's signature and the whole key, which [the rotation checks](bugs/forged-join-outlives-ca.md). That adds 110 bytes to a join, or 158 with P-256.

A joined client takes the new CA as it renews, and [the retirement waits for that](bugs/retired-ca-strands-an-appliance.md). An enrolled one does not, since its key may have been stolen with the admin's directory, and the retirement must still end that.

## Figures

`benchmarks/joins`, for 15 s a phase, on a quiet machine with 32 cores. Three nodes and their anchors had 12 of them. Each appliance then connects with its new certificate and reads a head, and another client commits 1,000 times a second. Each cell has three runs.

| Appliances a second | Their p99, ms | The commits' p99, ms | Servers' cores | Log's bytes each |
|---|--:|--:|--:|--:|
| None | | 6, 6, 6 | 2.5 to 2.7 | |
| 1,000 join | 144, 148, 147 | 29, 29, 33 | 5.2 to 5.5 | 42 |
| 1,000 renew | 119, 118, 123 | 21, 21, 21 | 5.0 to 5.1 | 0 |
| 2,000 join | 184, 267, 249 | 65, 216, 97 | 7.6 to 7.7 | 39 |
| 2,000 renew | 156, 151, 150 | 58, 49, 58 | 7.4 to 7.5 | 0 |

At 2,000 a second the commits miss their 50 ms. They share a process with the appliances, and we did not trace which side delays them.
A join by itself took 24 ms and 197 bytes. Folding a million joins took 4.3 s in `BenchmarkAMillionJoins`. Both are single runs on a busy machine.

## What went wrong

- A repeated join, and a certificate of an unlisted issuer, were judged by the expiry of the name. That is the latest of all its keys, so after `enroll --joined` an expired key could renew for ten years. A review found it, and each key now has its own.
- Renewal first checked the former CA's signature, but not its list, which only the listener did. The thief's own client was refused, renewed by itself, and came back under the new CA. The test on real processes found it before it landed.
- Each round makes a new map, about 30 times a second. A change that names the map's version, such as a quota or a split, then never succeeded from 200 ms away. The control group now counts the versions that only joins have made, and lets such a change pass them.
- The first test of the last use had three uses and three nodes, so no two joins ever competed, and its broken rule went uncaught.
