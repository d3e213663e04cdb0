# An audit called sound what it had not checked

Status: fixed

## Who found it

The project's own notes on the audit admitted it.

## How it showed

A receipt has its log entry's index, and not its place within the entry. So in a rotation's own entry, a commit under either key generation passes. And an audit that had opened no contents, or only some, said `sound` with only a count to show for it.

## Cause

The first is no gap. All requests of one entry were sent before the entry was proposed, and none is answered before it commits. So each of its commits is concurrent with the rotation, and no caller can have seen either before it sent the other.
A correct shard could have put a commit before the rotation, under the old generation, or after it, under the new. It would sign the very statements that the audit sees, so a finding there would accuse correct shards.
The only order that shows is among one object's versions, and the audit refuses a generation that goes back.

The second was a matter of wording, but contents that were damaged did stop an audit without being named.

## Fix

A sound audit now says how many versions' contents it has not checked, and why. [Damaged contents](audit-never-names-unreadable-version.md) are a finding.
An export holds no keys, so `verify` can't open contents, and the manual says that only the audit that writes the file can.

## Test

`e2e.TestAnAuditSaysWhatItHasNotChecked`

## Cost

None.
