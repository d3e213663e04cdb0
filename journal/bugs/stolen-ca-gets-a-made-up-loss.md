# A replaced CA's thief can have a made-up version called lost

Status: open

## Who found it

A review of the journal.

## How it showed

A proof from before a restore was signed by a key that the replaced CA had just certified. The shard stated that this version was lost. It takes a current profile too, and changes nothing in the shard.

## Cause

A new CA lists no signer of a cluster from before a restore, so a proof of an earlier epoch counts if it verifies under the CA that was replaced last.

## What was tried

[The earlier fix](unverified-evidence-after-ca-rotate.md) ended this for every other CA. Stating only a possible loss would keep every honest client of that CA from learning which version was kept. Listing the earlier clusters' signers needs a record of their keys, which no release has made.

## Test

`ledger.TestAHeadThatAReplacedCAHasMadeUpIsNotCalledLost` is expected to fail.

## Cost

None.
