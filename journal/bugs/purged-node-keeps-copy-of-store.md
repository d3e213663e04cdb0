# `keys root status` called a node purged, beside a copy of an old store

Status: fixed

## Who found it

Independent testing.

## How it showed

An admin had kept a store as `data/store/old`, and changed a leaked root key.

## Cause

The search for strange stores passed over every name that did not start with `shard-`.

## Fix

It passes over only the node's own reserves, and `lost+found`.

## Test

`scenario.TestAStoreThatIsKeptIsNamedForItsOldWraps`.

## Cost

None.
