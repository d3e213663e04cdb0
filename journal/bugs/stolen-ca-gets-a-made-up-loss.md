# A replaced CA's thief can have a made-up version called lost

Status: fixed

## Who found it

A review of the journal.

## How it showed

A proof from before a restore was signed by a key that the replaced CA had just certified. The shard stated that this version was lost. It takes a current profile too, and changes nothing in the shard.

## Cause

A new CA lists no signer of a cluster from before a restore, so a proof of an earlier epoch counts if it verifies under the CA that was replaced last.

## Fix

A proof that only the replaced CA vouches for counts as unverified, so the shard states a possible loss, which a client can acknowledge as it does a loss. [The earlier fix](unverified-evidence-after-ca-rotate.md) did that for every other CA.
Listing the earlier clusters' signers would need a record of their keys, which no release has made.

## Test

`ledger.TestAHeadThatAReplacedCAHasMadeUpIsNotCalledLost`.

## Cost

An honest client whose last proof is from before both a restore and a replacement of the CA no longer learns which version was kept.
