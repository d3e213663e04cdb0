# The register: what a command reports about a name must be true of every certificate

## The problem

Three commands reported something that was not so, and each was reproduced with the first release.
`revoke admin` said "Revoked", and the admin's profile went on committing. `enroll --list`, run again to finish a job, let a revoked name back in.
Enrolling a name with fewer prefixes left the wider certificate valid.

They have one cause. Certificates were issued offline and recorded nowhere, so no command knew what a name was, or what it had been given.
The checks missed it because they asked only whether a revoked *certificate* was shut out, and only for clients.
One test even re-enrolled a revoked name with no flag, and required that to work.

## Where to keep the record

| Option | Outcome |
|---|---|
| Nowhere: compare with the file that `--out` replaces | Misses any other path. Kept as extra evidence. |
| Nowhere: each enrolment revokes the name's earlier certificates | Writing a fleet's profiles to a second directory would shut the fleet out. Each name would also take a revocation's room in the map. |
| A file beside the CA's key | Works offline. A second machine with the key, or a named admin, knows nothing. |
| Objects in the shards | No limit on size, but they show in listings and rollouts, and a client with the empty prefix can rewrite them. |
| The control group's store | Old replicas would apply the entry differently, and backups don't hold it. |
| A value of the map for each name | At the 25 bytes a name that revocations take, 60,000 names are 1.5 MB before any rights, sent to every node at each change. |
| **Compressed pages in the map, and a copy beside the key** | Chosen. |

Names with the same terms share one record, with the name cut out of the prefixes, and each of 64 pages is compressed. 60,000 numbered names take 180 kB.
60,000 random serial numbers of 12 hexadecimal digits took 439 kB, and one more `enroll` then took 0.12 s, on three nodes of a busy machine. We have not measured a map of that size on hundreds of nodes.
An entry only grows, and a revocation only rises, so the two copies merge in any order. That makes offline enrolment safe to report later,
and lets `restore` keep the revocations that are newer than its backup. It also keeps a revocation's number from going back with the map, which a clock that was once ahead could otherwise exploit.

## Narrowing

We refuse it, and say to revoke and readmit. Revoking unasked would cut off a running appliance because of a mistyped prefix.
That leaves certificates of the first release, which no register has. New certificates carry a mark, and a node denies an unmarked one that exceeds its name's entry.
This has no fence in the shards: that would make every first enrolment wait for every shard. So it takes effect as the map spreads.
`renew` does not enter unknown certificates, since renewing one of a name's two profiles would then end the other.

A list with a revoked name is refused as a whole. Skipping the name would exit with 0 and a profile missing.

## Named admins and operators

Our first plan was a certificate with the role `admin` and a flag that makes it revocable. A node of the first release would ignore the flag, so an offline enrolment or a node that was put back would leave a hole that only the upgrade gate covered.
Instead the certificate names a role that such a node does not know, and refuses. The gate is then only there to give a clear message.

The shards' fence does not see a status, a change of the map or a backup. A node that slept through a revocation would have let the revoked admin delete it.
So a node fetches the control group's map before each such call. A status can't wait for that, since it is needed most when the control group is down. It checks against the newest map that any node in reach has.

Only the first admin issues. If a named admin could, revoking that admin would be the same false report again.
`admin.toml` finds `ca.key` by its place, and not by a new field, because programs built on the first release refuse a profile with a field that they don't know.
