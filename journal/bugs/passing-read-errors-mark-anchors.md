# Read errors that passed left two anchors marked as copies

Status: fixed

**Found by** independent testing of the anchors.

**How it showed.** Two of three anchors started while reads of `witness` failed with EIO, or reads of one file of records did for over 10 s. The errors passed, and the nodes still waited for an admin.

**Cause.** The anchor saved the marks of a copy at once, and replaced the files that could have proved it wrong.

**Fix.** Such an anchor is undecided (`internal/server/anchor/unreadable.go`). It answers claims as a copy does, stores nothing, and reads the file again each second. Once it can, it makes the usual check.
It gives up the file only for a request that it must keep: a write, a confirmation, news of a replaced anchor, or a claim from a node of which it has no record. Nodes write only after a sufficient round, which two copies among three don't give.
It acknowledges none of those before it has decided, and then takes a new boot.

It may forget the claims that it answered as a copy. A sufficient round has as many other replies as a round with no suspect needs, and those anchors stored the claim.

| Not built | Drawback |
|---|---|
| Wait longer | That only moves the limit. |
| Answer nobody until the file can be read | After a power cut the nodes need all three anchors, so one lasting bad sector would stop the cluster. |
| Save the marks, and take them back later | That needs a new format, and a merge of two states. An earlier release could mark a real copy in between. |

**Test.** `anchor.TestReadErrorsThatPassLeaveNoMark` and `anchor.TestReadErrorsThatEndWithARestartLeaveNoMark` fail without the fix.
`anchor.TestReadErrorsThatPassHideNoCopy`, `anchor.TestAnchorsWithLastingBadSectorsMendOneByOne` and `anchor.TestAnUndecidedAnchorAcknowledgesNothingThatItMustKeep` guard it.

**Cost.** An anchor with a lasting bad sector needs one more round of claims. If more anchors than the budget have one in a file of records, they never rename it, so `confirm-move` refuses them.
A mark that a node's write has caused stays for the nodes that are down, even if the error passes later.
