# A salvage put a head back, though the later request was intact

Status: fixed

## Who found it

A review of the journal, and then independent testing of the operator's tools.

## How it showed

An object's head and its last record were both damaged, and the restored cluster read its earlier version. `backup combine` then filled none of the hole, and `backup extract` gave the lost contents for the version that reused the number.

## Cause

A head was remade only from records. A filled hole left that head behind its chain, so the result failed its check and was dropped in silence. `extract` knew a version only by its number.

## Fix

A store has only the requests that committed, and each has all that its version's hash covers. So the requests in a hole now move a remade head on (`store/salvage_heads.go`), and so do the records that a combination brings. A combination that still fails its check says so.
`extract` takes the last request for a version, and compares it with the receipt.

If the head, the record and the request are [all gone](salvage-cannot-see-a-version-without-a-trace.md), nothing shows the version.

## Test

`scenario.TestASalvageKeepsAHeadWhoseRowAndLastRecordsAreDamaged`, `TestACombinedBackupMovesARemadeHeadOn`, `TestExtractTakesNoRequestOfAVersionThatWasGivenUp` and `TestAHoleOverAnObjectWhoseHistoryWasDroppedKeepsItsHead`.

## Cost

A part with both remade heads and holes is written once more.
