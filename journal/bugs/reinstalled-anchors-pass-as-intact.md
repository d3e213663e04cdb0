# Anchors that were installed again from init's folders passed as intact

Status: fixed

## Who found it

Independent testing of the anchors.

## How it showed

One anchor was down during a commit. After a power cut the other two got the `data/` that `init` had written, and the nodes' disks went back. `resume` showed nothing wrong, `auto_resume` asked nobody, and the confirmed ID was signed `closed`.

## Cause

A directory that had never had a witness counted as the anchor's own, and only one with no state at all counted as empty.

## Fix

A disk on which no life has been warm is `DISK_UNUSED` until one is. Outside a first start, `resume` counts it as empty. It is not `DISK_EMPTY`, because a development cluster may start on unused disks, and never on wiped ones.
The rules of `quorum` are unchanged. To its search this case is the variant "the word is false".

## Test

`anchor.TestADiskIsUnusedUntilALifeOnItIsWarm` and `resume.TestWhichLivesGetTheWord`.

## Cost

An anchor that has truly never run counts against the budget too.
