# Replacing the CA could make the whole archive unreadable

Status: fixed, before any release

**Found by:** A review.

**How it showed.** A new CA lists only the signers of the present nodes. One page from a node that had been removed made its base count as damaged, with no way to restore it: the old profile no longer has a CA's key beside it. The rotation also shuts the archiver out, and the guide did not say so. So no new base was made.

**Fix.** The error names the cause, and `--trust-former-ca` accepts the replaced CA's signers. The guide says to enroll archivers again.

**Options that we rejected.** A listed node's seal on a later header covers all earlier hashes, and so might vouch for them. But a node seals any hash for any archiver, and a thief of the CA's key could have been one. Only the admin knows whether the thief could write to the store.

**Test.** `scenario.TestAnArchiveWhoseSignerANewCADoesNotListIsReadOnlyIfTheAdminSaysSo`.
