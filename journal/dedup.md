# Dedup: keep every verdict, and make that cheap

Figures marked † come from measurements that preceded the code. We did not measure them again.

## The problem

A retry must get its first answer, and a client restored from a snapshot can retry something of any age.
Tens of millions of records must cost no memory, and next to no time on the commit path.

## What may be dropped

| Option | Outcome |
|---|---|
| Expire by age. FoundationDB's [automatic idempotency](https://apple.github.io/foundationdb/automatic-idempotency.html) is of this kind, and Bigtable [rejects requests that start too long ago](https://cloud.google.com/dotnet/docs/reference/Google.Cloud.Bigtable.V2/latest/Google.Cloud.Bigtable.V2.Idempotency) | A snapshot can be older than any window. NATS replicas that expired by their own clocks disagreed†. |
| Drop what the client has acknowledged | A restore takes the acknowledgement back. |
| One sequence number for each client | The counter goes back with the disk, and operators write to the same objects. |
| **Keep every verdict** | Chosen. An operator who can bound the age of snapshots may set a [history retention](history-retention.md). |

## Making it cheap

Writing a head and a record to Pebble for each commit cost 10 µs a replica, and 17 with the look-up†. Three replicas
of that is more than the whole budget of 40 µs. Three things avoid most of it:

- **No look-up for a new ID.** IDs sort by time, and each object remembers its highest. One above that has no record.
  Only retries, resolutions and racing writers read the index.
- **Nothing is written for a single commit.** Changes gather in memory and reach Pebble at a checkpoint, without Pebble's
  own log, since ours holds them. A hot object's head is written once a checkpoint.
- **A record is its statement.** It is stored in the encoding that gets signed, under its log position, so the keys only
  rise, and a retry gets the same bytes by construction. A receipt leaves out its own hash, which follows from the rest.

Records under their position also give transfers for nothing: what a replica lacks is a range of keys.
[checkpoints.md](checkpoints.md) has the measurements.
