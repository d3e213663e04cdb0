# A first wave with a narrow prefix

[A stored plan](rollout-plan.md) has replaced this design.

## The problem

A rollout began with `--prefix site/eu/`. A hotfix went to `site/us/1`, and the second wave, with `--prefix site/`, overwrote it and exited 0.
The record had only the first wave's prefix, so the other objects started from their heads at the second wave.
The test of a wider wave had missed it, since all its objects were under the narrower prefix.

## Options

| Option | Outcome |
|---|---|
| Refuse a wider wave | Cheap, but it ends a natural way to roll out, and can't see a wave under a prefix beside the first |
| Record each shard's position | A small record. But each head's receipt must then be fetched and compared across splits, and a wave beside the first would not find the record. |
| **Record the heads of the whole top directory** | Chosen. Later waves already read every record above their prefix. |

That record names no contents, so one ID can still take different files to different prefixes. Nor does it show that the ID was unused before, so a wider wave still checks that.

It costs a narrow rollout one listing of its top directory, and about 3 bytes for each object there.
A wave in another top directory, or after one by a profile that may not write the whole directory, still starts from the heads that it finds.
