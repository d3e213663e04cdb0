# An archive could drop the last intact copy of a version

Status: fixed, before any release

**Found by:** A review, which asked whether a base that passes its check has all that the one before it has.

**How it showed.** A version's contents were damaged on every replica, or its receipt went with a salvage's hole. The archive had it. The next base copied the damage, and passed its check. After `--keep`, the old base was deleted.

**Cause.** The handover compares only how far two bases reach. A base with placeholders can be restored, so the check had no objection.

**Fix.** The check notes the versions that the new base lacks through damage. If there are any, the follower reads each old base, and keeps those that have one, or that it can't read. It logs how to extract the version.
Such a base keeps its keys under the old root key, until a retention drops the version or an admin deletes the base.

**Options that we rejected.** Copying the version into the new base would need a page that no node has signed. Keeping every old base while any damage lasts would grow without bound.

**Test.** `scenario.TestABaseWithTheLastCopyOfAVersionStays`.
