# A restore during a replacement of the CA shut out the joined appliances

Status: fixed

## Who found it

A review of the journal.

## How it showed

A cluster was restored between `keys ca rotate` and `keys ca retire`. An appliance that had the new CA was told to join again, and one that lacked it could not connect.

## Cause

The log had lost the first one's renewal. The second took a new CA only from a node that the old one had certified, and a restore makes no such node.

## Fix

The first renews by [its earlier record](restore-shuts-out-renewed-fleet.md). For the second, the old CA signs its successor's key, and a client that can't verify a node asks for that.
The restored nodes renew the listed joined keys until the log has the retirement, and `keys ca retire` waits for them as before.

## Test

`e2e.TestARestoreDuringAReplacementOfTheCAKeepsTheJoinedAppliances`

## Cost

It needs the old `ca.key` at the rotation, and this release on the appliance.
