# Machines that shared a certificate were told of a loss only once between them

Status: fixed

## Who found it

A review of the journal.

## How it showed

Once one machine had acknowledged a restore, another with the same profile read the older history with no error, unless it had proof of a lost version.

## Cause

The cluster recorded each acknowledgement under the certificate's name.

## Fix

From feature level 3 on, `AcknowledgeLoss`, `reconcile --acknowledge-loss`, the gateway and the TypeScript client acknowledge only for their state directory. That keeps the epoch with the cluster's restore tag, and every request carries both.
`ledgerlock acknowledge` and `AcknowledgeLosses` still speak for the whole name, and say so.

We considered a random ID for each state directory, with a row for each in the control group. But a cloned disk would share its ID, and one client could add rows without limit.

## Test

`scenario.TestEachMachineThatSharesACertificateIsToldOfALoss`, `scenario.TestAnAcknowledgementOfOneRestoreDoesNotCoverAnother`, and the TypeScript client's test of a restore.

## Cost

A machine that loses its state, or can't write it, is told again at each start, until someone acknowledges for its name. After a loss, each request is about 20 bytes longer. A listing now reads the state directory.
