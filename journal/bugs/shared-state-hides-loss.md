# A process that shared the state directory erased the proof of a lost version

Status: fixed

## Found by

Independent testing of the clients.

## How it showed

A command got a receipt beside an idle gateway. A restore lost that version, and others committed past it. After one read by the gateway, the command was no longer told of the loss, though nobody had acknowledged it.

## Cause

The gateway had not read the command's proof, so its request did not name that head. When the two records met, the higher version won, whatever its epoch.

## Fix

When two processes' heads meet, the one of the earlier epoch stays, unless the process that got the later one had named it to the shard. The next call names it, and the shard says whether it came through. The call that had not read it is still served.

Reading the log before every call was rejected, since every read would then wait for the disk. Within one epoch the higher head still wins, because keeping the lower would give up the newest proof in everyday sharing. The lower is [kept beside it](shared-state-hides-rollback.md).

## Test

`intent.TestALaterEpochsHeadReplacesNoProofThatItsProcessHadNotRead` and `intent.TestAProofThatIsNotInTheLogYetOutlastsALaterEpochsHead`.

## Cost

Two proofs are parsed when two processes' heads of one object differ. That was not measured.
