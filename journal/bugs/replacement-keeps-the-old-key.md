# A replacing token certified an enrolled or earlier key again

Status: fixed

## Who found it

Independent testing of replacements showed it on real processes. No release had it.

## How it showed

An appliance was enrolled by `request`, and then joined with a replacing token and `--key-file key.pem`. `join` succeeded. The old certificate was revoked, but a copy of the old key was served with the new certificate, which is no secret. The same happened with the key from before a name's last join.

## Cause

`join` took any key that it found. The issuer refuses only the key with which the name last joined, since the register leads to no other.

## Fix

The token's text has the number of its revocation. With such a token, `join` takes a profile only if that has the same number, and a key file only if it has made that itself. Until the profile is written, the key file has a second name, by which a repeat knows it.

That left a program that calls `Join` free to bring an old key, until [the cluster learned to refuse one](revoked-key-is-certified-again.md).

## Test

`e2e.TestAReplacingTokenCertifiesNoEarlierKey`
