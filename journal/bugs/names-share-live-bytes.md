# Two names with one hash share a limit on live bytes

Status: open

## Who found it

The developers knew of it.

## How it showed

Among 600,000 names, about 40 pairs have the same 32-bit hash.

Known issue: Two clients whose names have the same 32-bit hash share one limit on live bytes on each shard, so one can get `over quota` for the other's objects. Among 60,000 names, the chance of any such pair is about one in three. Raise their limits with `ledgerlock quota NAME --live`, or enroll one under another name.

## Cause

Each object's stored row has only that hash of its head's author, so that it fits in the spare bytes of a cached object.

## Fix

None was tried. A longer hash changes what replicas store for an entry, so it needs a new feature level and a pass over every row. The refusal is never a verdict.

The default limit on growth can also stop one name that commits 250,000 times a second on a small disk. That is the limit working as documented, and its error says how to raise it.

## Test

`TestNamesWithOneHashHaveTheirOwnLiveBytes` in `internal/testing/scenario` is expected to fail.

## Cost

None.
