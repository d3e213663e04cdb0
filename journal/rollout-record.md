# A rollout's record, and its revert

[A stored plan](rollout-plan.md) has replaced this design. Its records are still read.

## The problem

A rollout was interrupted, and reverted under a new ID. Running the first one again, as its own message advised, undid the revert on 58 of 60 objects.
A hotfix between two waves went the same way. Each commit was a `Put`, which takes whatever the head is. The ID's verdict protected only the objects
that the rollout had already reached, and the manual's "it never undoes a later change" was true of those alone.

Two more faults had the same root, that nothing said what the rollout was. An appliance that used the ID on another of its objects looked like an edited file,
and stopped the whole fleet. And the manual's revert rolled out one site's earlier contents to every site, secrets included.

## Why the checks missed it

Every test either killed a rollout and ran it again with nothing in between, or reverted one that had finished. All sites held the same contents, so one site's were as good as another's.
The history checker judges single objects, where a `Put` on top of a hotfix is correct. No test had an appliance's profile beside a rollout.

`TestNoRunOfARolloutOverwritesALaterChange` now mixes waves, kills, simultaneous starts, hotfixes, aborts and reverts at random, and judges the histories with no knowledge of the record.
It catches the broken rule "a rollout's attempt expects whatever the head is", which is the old behaviour, on its first seed.

## Where the record lives

Only the last option was built.

| Option | Outcome |
|---|---|
| No record: compare each head's time with the ID's | Clocks differ, and an ID may be minted days before its rollout |
| No record: compare log positions with the rollout's first receipt | Positions order one shard only. Key generations don't order shards either, since a dead shard holds up no rotation. |
| A file beside the state directory | Another machine lacks it, and a restored disk loses it |
| A new kind of entry in the ledger | Replicas of two builds would apply it differently, and it would still need rights of its own |
| One reserved prefix for all records | Only admins could roll out, or else every team could read and squat the others' records |
| One small object beside each target | Rights and overlapping prefixes come for free. But it doubles the commits, and each rollout would leave 60,000 heads for good. |
| **Segments under the rollout's own prefix** | Chosen. The rights to the prefix are the rights to the record. |

The name goes on with a control character, so no enrolled name's prefix covers it. A directory such as `.rollouts/` could be an appliance's name.
Nodes leave such names out of listings, because a client of the first release would roll its file out over them. The library filters them too, for nodes of that release.

## Its shape

- **Separate objects, each created once.** As versions of one object, the earlier segments would fall to a contents retention. A head never does.
- **Numbered, and written in order.** Two machines race for one number, and the loser reads the winner's segment and goes on from there. A crash leaves a shorter record,
  which the next run finishes. Nothing commits until a segment says that it is complete. So there is no index to publish, and no orphan.
- **Every object under the prefix,** not only the first wave's, since the hotfix lands on the others. An object that a complete record lacks starts from version 0.
  So a rerun no longer reaches objects that were created later: their contents are a later change too.
- **Versions without hashes.** A version number repeats only after an accepted loss or a restore, and both put the floor above the ID. Hashes would add 32 bytes an object that don't compress.
  60,000 objects take 3 segments and 158 kB, or 7 and 2.4 MB with a digest each. Ten times the objects take ten times the segments, written one after another; that was not measured.
- **An abort is a segment too.** Closing the ID on every object misses those that a later `--create` names.

A first version recorded digests only for the objects of the current wave. `rollouts show` then had no pending objects after the canaries of a `--from` rollout,
and a file for a later wave could be edited unnoticed. The first wave now records them all.

## Attempts, not one commit

A plain `Commit` on the recorded head is the obvious call. But it is closed for good as fenced if the appliance opens a session at that moment, and as key retired in an emergency rotation,
although nothing has changed. So a rollout still makes attempts, which all expect the recorded version, and sends a plain commit only once the head has moved, to get a closure that says so.

## Other prefixes, and whom to trust

Waves may name `site/eu/` and then `site/`, or the other way round. A run reads the ID's record at every prefix of its own, and finds narrower ones in the listing. The lowest version wins.
An appliance can write a narrower record. Its entries are relative to its prefix, so it speaks only for objects that the appliance could overwrite anyway.
Once the rollout has a record of its own, only that or a wider one can say that the contents have changed.

Before there is one, an earlier use of the ID for other contents is ambiguous: a rollout of the first release with another file, or an appliance that learnt the ID early.
One object, or several in one directory, count as the appliance's, and the rest go on. Anything wider stops the run, and so does a narrower record of other contents with none that agrees. A new ID ends either.

If the ID has committed these very contents and no record covers them, the run refuses. Taking today's heads would be the old fault again.
Closing the rest was weighed, but a profile that merely can't read a wider record would then destroy someone else's rollout.

## Revert

A revert needs no record of the rollout to be safe: the receipt gives the version to replace, and the version before it the contents. So it works on the first release's rollouts too.
The record's digests keep it from reverting an object where an appliance used the ID for something else.
It aborts first, or a run that is still going would commit behind it. Its exit code says whether the rollout's version is still the head anywhere, so a hotfix that stays is no failure.

The size of the earlier contents is unknown until they are read. A fixed 512 calls at a time took 15 and 19 s for 60,000 objects, at a load average of 30 to 87, and could have held 512 MiB.
A sweep now starts with 16 calls and widens to 2,048, as far as the largest contents so far allow. That took 5.6 and 6.4 s at a load average of 26 to 51.
The machine was much less busy then: the rollout itself, unchanged, went from 8.5 to 3.4 s. So the width's share of the gain is not known, and may be small.
The first release's rollout took 2.2 s just afterwards.
