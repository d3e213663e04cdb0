# A running client kept its old rights

Status: fixed

## Found by

Independent testing of the library and its commands.

## How it showed

A name was readmitted with one more prefix, and its profile was replaced. The running program could read there, but its writes were denied, and `List` left those objects out without an error.

## Cause

The client checked writes, and narrowed listings, by the identity that it had copied at its start.

## Fix

When the rights that it knows don't cover a call, the client reads its profile again. If the rights have changed, it ends its connections first, since a node goes by each connection's certificate. So it also works after plain enrolling, where no node ends the old connection. A rollout or an audit always starts from the newest rights.

## Test

`ledgerlock.TestARunningClientTakesTheRightsOfItsNewProfile`.

## Cost

One read of the profile's file for each call that is denied, and for each listing that is narrowed. That was not measured.
