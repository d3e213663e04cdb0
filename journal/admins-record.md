# The admins' record

## The problem

The only freshness that a restore could check died with the anchors. All else came from nine kinds of file beside the first admin's profile: copies of the access log and of the map, issued keys, settings, addresses, the lineage, a rotation's state, and two notes of root keys.
Those files get copied to a safe and go stale, a named admin wrote none of them, and each had its own rule for merging. One picked a root key by comparing clocks. Four open bugs came from that: a restore that lacked a revocation, one that overlooked another restore, and two holes of `enroll --offline`.

## The design

One series of signed objects in a directory or a bucket, each made by a write that fails if its number is taken. [access.md](../docs/internals/access.md#the-record) has the rules. The choices:

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where | A place that a production cluster must name | A default beside `admin.toml` would be copied and rolled back, as `ca.register/` was. A mark beside each backup fails since backups get copied. Nodes as writers would need credentials, and a commit could wait for a bucket. |
| What an entry holds | The access log's new changes, whoever made them | A kind for each of revocation, token, issuer, root key, CA and quota would state each fact twice. With the log, any later command finishes one that was interrupted. |
| How an append stays quick | Each entry repeats the log's end and the serving cluster, and the map's mark says where to list from. An append reads one object. | A local cache is one more copy. Probing numbers with no listing would take a hole for the end, and write into it. |
| How signatures outlast a CA | The last entry must be the reader's CA's, and the hash chain vouches for the rest | A chain of CAs can't work: a replacement needs no signature of the old CA, whose key may be lost. |
| How a rollback shows | The map, and so each backup, has the last entry's number and hash | A number alone passes a copy that has grown again. One value would be lowered by a late write, and a conditional one would starve while appliances join, so each mark has its own name. |
| When an upgraded cluster gets it | Just after level 4 is in use, once the place has taken a test object | Before that, an admin of 0.5 could revoke without it, and a record that exists would prove nothing. |
| How the library writes it | `Client.Admin` wires it. A blank import took a small program from 13.2 to 13.5 MB. | A nil error without the record is a wrong answer, and an error would break 0.5's programs. |

## What stayed out, against the plan

**The notes of issued keys stay on the first admin's disk.** They exist to tell the owner's certificates from those of a thief of `ca.key`. That thief can sign entries, and as an admin can point the map at another place. In the record, the thief's own clients would be listed by the next replacement of the CA. Losing the notes gives no wrong answer: the replacement refuses, and asks for the profiles.

**Profiles don't name the place.** Every command that needs it has a map, from the cluster or from a backup, and a new field would make 0.5's programs refuse the profile.

## Wrong guesses

- A move first copied the entries in order. A crash then left a start of the record that read as the whole, which matters if the place is one that old backups name. The closing entry now goes first. The random test fails on its first seed without that.
- A check for gaps in the listing seemed free. But a listing may miss an object that is made meanwhile, and show the next, so it would have called a sound record damaged. Only a read of that number counts.
- `move` runs with no cluster, so it was to leave its addresses to the next `status`. A restore in between then took running anchors for ones that are off. It now finds the record by the map in a node's folder.
- Imported files were simply moved away. A backup from before the upgrade names no record, so its restore then knew less than 0.5's did. The import now leaves the record's place behind.
- Two claims by one admin in one millisecond were the same bytes, so each would have taken the other for its own lost write. Entries have a nonce.
- `keys root use` was to record its key as soon as it started, as the old note did. A misspelt ID would then have been demanded by every later restore. It is recorded just before the change is sent.

## Limits

- A record that is rolled back together with the loss of the cluster passes, if it still has the backup's mark. The restore then serves only `admin.toml` until access is confirmed, unless the anchors prove it current.
- Whoever can write the place can destroy the record, though not forge it without an admin's key. `record restart` begins it anew.
- Joins reach it only with the next admin's command.

## Checks

With a million names and the record in a directory, on three cores of a machine with a load above 100, enrolling or revoking one name took 0.06 to 0.11 s in nine runs each, and `record check` 0.4 s. Release 0.5's figure, on four quieter cores, was 0.05 to 0.11 s. A bucket was not timed.

`adminrecord.RunSeeds` has three admins append, claim and move among three places. Before any write another may run a whole command, and any write may be the command's last: lost, stored, or stored later. It then reads from every place with no mark, and spoils single objects. Sixty seeds passed on a directory, and 15 on versitygw.
