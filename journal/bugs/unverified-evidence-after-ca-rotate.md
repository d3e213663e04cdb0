# Unverified evidence got a signed loss after the CA was replaced

Status: fixed

## Who found it

We knew of it. Independent testing of the recovery tools showed that a mix-up is enough.

## How it showed

A client's state directory held a proof from a rehearsal. The real cluster had been restored without any loss, and had replaced its CA. It signed that it had lost what followed version 1.

## Cause

A new CA lists no signer of a cluster from before a restore. So that honest clients still heard of a loss, any proof that claimed an earlier epoch was taken on trust.

## Fix

`checkEvidence` in `internal/server/ledger/evidence.go` now tells three kinds apart:

| A proof of an earlier epoch that the current CA does not accept | Answer |
|---|---|
| Names a rehearsal's CA or another cluster's | It is refused, as before a change of the CA. |
| Verifies under the CA that was replaced last | The loss is stated, as before. |
| Any other, as from two CAs ago | Only a possible loss is stated, which the client can acknowledge. |

Refusing the last kind would strand honest clients, and a new kind of statement would be unreadable to those that are deployed.
Whoever has stolen the replaced CA's key, and also has a current profile, can still have a made-up head called lost, [which is open](stolen-ca-gets-a-made-up-loss.md). That changes nothing in the shard, and no current `ca.pem` accepts the receipt that would have to go with it.

## Test

`ledger.TestOnlyEvidenceThatVerifiesGetsADefiniteLossAfterAChangeOfCA`, which failed before.

## Cost

A client that stays away through two changes of the CA is no longer told which version was kept.
