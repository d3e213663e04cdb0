# Read errors that pass leave two anchors marked as copies

Status: fixed

**Found by** independent testing of the anchors.

**How it showed.** Two of three anchors started while reads of `witness` failed with EIO, or reads of one file of records did for over 10 s. The errors passed, and the nodes still waited for an admin.

**Cause.** The anchor saves the marks of a copy at once, and replaces the files that could have proved it wrong.

**Attempt.** In c8f8704b such an anchor stayed undecided. It answered claims as a copy does, stored nothing, and read the file again each second. It marked itself only for a request that it had to keep. That ended the stall on real processes.

Independent testing then got a wrong answer from it, 3 times of 3. A stale copy whose witness was unreadable kept no mark. So `confirm-move` of a later, true move cleared both copies, and the cluster signed `closed` for a confirmed commit.
That took a restore beyond the budget, but a wrong answer is worse than a stall, so we undid the change.

| Not built | Drawback |
|---|---|
| Stay undecided only if the counter and the files' identities show no copy | It would mend the case that was shown. We could not rule out others that need the saved mark. |
| Wait longer | That only moves the limit. |
| Answer nobody until the file can be read | After a power cut the nodes need all three anchors, so one lasting bad sector would stop the cluster. |
| Save the marks, and take them back later | That needs a new format, and a merge of two states. An earlier release could mark a real copy in between. |

**Test.** `anchor.TestReadErrorsThatPassLeaveNoMark` was expected to fail.

## How it was closed

At feature level 2 [the witness decides nothing](../anchors-fill-themselves.md). A restarted anchor goes on from its memory, or fills itself from its peers, whatever it can read.
The witness is only evidence for `resume`. It is not replaced until a life is warm, and a failed read is not kept as evidence, so the next start judges the same files again. The test now asserts both.
