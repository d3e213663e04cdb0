# An admin who accepted one shard's loss was never told of another's

Status: fixed

## Who found it

Independent testing of salvages and losses.

## How it showed

Two admins each accepted the loss of one shard. The second then read an older version from the first one's shard, with no error.

## Cause

The command acknowledged the new epoch for its admin's name, and an acknowledgement covers every lower epoch.

## Fix

A node now tells a caller up to which epoch its name has been told. The command acknowledges only if that covers every earlier loss. Otherwise the name is told like any other.

## Test

`scenario.TestAnAdminIsSparedOnlyTheLossesThatItsOwnPlansHaveShown`.

## Cost

A node of release 0.4 does not say what a name has acknowledged, so during an upgrade an admin may be told of its own second loss.
