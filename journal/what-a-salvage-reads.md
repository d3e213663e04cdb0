# What a salvage reads

A salvage is the last chance for data, so it looks wherever a copy may be. [disaster.md](../docs/disaster.md#salvaging) says how to take one.

The shards, retentions and revocations are those of the newest map that any node which answers has, in its saved copies or in its replica of the control group. If no node has the whole [access log](../docs/identity.md#the-register), a `MISSING` line says so.
For each shard, the command takes the store that reaches furthest, and adds the committed entries that any replica's log has beyond that. An entry counts as committed if a replica has recorded so, or if a majority of the disks
held it before any leader could replace it. Damaged contents, records and heads come from the other copies and their logs, and contents also from the shards that it was split from. That includes stores set aside as damaged or unreadable, and those that any node has [kept](../docs/internals/storage.md#what-a-node-keeps) of a former replica, with its log.
A node that was removed from the cluster may have kept stores too, but its keys may be in other hands. If you trust it, start it at its old address with `serve --salvage`, and add `--removed NAME`, with `admin.toml` as your profile. If no store is left of a shard that was split off, it looks for a store of the parent from before the end of that split, and adds the entries that follow the split in the child's logs.

If no store can read some heads, the command remakes them from the records. It corrects a flipped bit in a receipt or a wrapped key, if the chain's hash or the root key proves the result. If no store can read some records, it [goes past them](../docs/internals/recovery.md#holes). Records that only a later store can read also count as a hole, if that store may have dropped some.
Remade heads are exact, unless the part has holes or the shard has yet to [restate its objects](../docs/internals/storage.md#records). The log then ends before the first request about such an object. A part with such heads or with holes can be restored or accepted, but can't seed a repair.
