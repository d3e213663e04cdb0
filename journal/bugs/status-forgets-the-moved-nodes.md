# An admin lost the cluster during a move of one node at a time

Status: fixed

## Who found it

Independent testing of the operator's commands.

## How it showed

An admin ran `status` after each node's move, as the manual says. After the last, it often could not reach the cluster.

## Cause

A list of nodes was saved only if the state directory was open already, and `status` opened it only after a failed dial.

## Fix

A list with an address that the profile lacks opens the directory, and is saved.

## Test

`TestClientThatOnlyAsksForTheStatusKeepsTheListOfNodes` in `internal/testing/scenario`.

## Cost

An admin command whose profile lacks some node's address now makes and reads its state directory. A failure to do so does not fail the call.
