# Ended keys, and what a replacing token gives

## The problem

Independent testing found six bugs around replacing and readmitting a name. Each came from a guess: that `--readmit` meant a new key, that a revocation's number was new, that a readmission had a higher number than a token, that a name with a number was revoked, or that a name's rights stood still while its spare was in the post.

The random test of routine acts had never made a replacing token. With spares, replacements, readmissions and races added, 4 of 6 seeds failed on the old code. Two of those showed [a seventh bug](bugs/restore-ends-key-for-token-of-former-ca.md).

## Where the keys are kept

| Option | Why not, or why |
|---|---|
| Only in the first admin's notes | They exist already, but a node can't read them, so `Join` and other admins would go unchecked. They remain the source for keys from before level 5. |
| Have nodes record a key when it first connects | That would cover old keys too, but a fleet of a million would write a million changes after the upgrade, and an appliance that is off would still be missing. |
| Have the applicant state that its key is new | That is a word again, and it would shut out the `join` of 0.6. |
| **A hash beside each enrolled name in the access log** | Chosen. It takes 16 bytes a name. Joins need nothing new, since every log has their keys in the consents, so those are covered back to the first. |

None of the others was built, and the time to replay a million keys has not been measured.

A key is refused under every name, since a thief can use a certificate for any. A key that serves two names keeps its other name when one is revoked.

## The rights of a replacement

Ending a name's tokens whenever its rights change was the smallest fix, but one new prefix for a fleet would void every spare in the post. Doing so while applying an enrolment would also replay old logs differently.

Joining with the token's rights and renewing at once would take two changes, between which the register has lost the later rights.

So the join's own record has the name's present rights. The token still carries those of its making, because a replacement of the CA trusts only what the admin has signed or noted, and a thief of the CA's key could have widened the name since.

## Readmissions

The node adds the tokens' revocations to the readmission's change. That field has existed since tokens have, so this needs no new level, and the control group already drops any join that was judged before a token's revocation.
