# Serve no client below feature level 4

## The problem

Release 0.6 served level 3, so that a rolling upgrade could start from 0.5. At that level no shard records an `Open`, so
[a restored state directory let a write commit after `reconcile`](bugs/write-passes-open-before-finish-upgrade.md). Running beside 0.5's machines had two more bugs,
and a dozen tests of the level in the admin's code. This release also needs a level of its own.

## The options

| Option | Why not, or why |
|---|---|
| Mend the fence at level 3, by the lock of the state directory | It is one more special case in the part that has given three rounds of wrong answers. |
| Have the control group raise itself to level 4, as it did to level 3 | Level 4 promises the admins' record, and only an admin can name its place. |
| Refuse every call but the admin's commands | An admin could not read the old data before a step that can't be undone. Reads have no such hole. |
| **Refuse every write, and every other caller, until `finish-upgrade`** | Chosen. `status` fails meanwhile, and says why. |

The control group still raises itself to level 3, since a map of level 1 ignores changes of access, which `finish-upgrade` makes.

## What follows from it

- **`finish-upgrade` waits for no silent machine below level 4.** Clients are shut out until it succeeds, so a dead host would be an outage. That is safe because no earlier release takes part:
  0.5 is refused at its hello, and such a cluster's Raft connections have a purpose that 0.6 refuses. From level 4 on, a silent anchor holds it up, since nothing records an anchor's release.
- **A node asks its peers before it opens its disk.** Otherwise a rolling upgrade from an unfinished 0.6 would lose one node at each step.
  Our first idea was to refuse by the node's own map, which shows level 4 reached and level 3 in use. But a stopped cluster in that state must open, and so must an old copy of a disk in a cluster that has finished since.
  A silent peer counts for nothing, so the check spares the admin a mistake, and safety does not rest on it.
- **A restored cluster raises itself all the way.** We first had the tests run `finish-upgrade` after restoring an old backup, which would have been a new step in the middle of a disaster.
  A restore makes every machine and begins the record, so the map names a record, and that fact is all that the level needs.
- **Backups and archives get a new format with the new level.** We first deleted the choice of a format as code for 0.5, which [was wrong](bugs/old-restore-revives-given-up-verdict.md).

## What stayed

Every test of a level in applying an entry, so old logs replay as they did. The import of `ca.register/`, since that is stored data.
The server's refusal of labels below level 4, since the control group leaves them out of an entry there.

## Cost

A cluster whose upgrade to 0.6 is unfinished must finish it with 0.6, or take a stop. A dead anchor must be replaced before `finish-upgrade`.
