# A restore brought back a CA that had been retired

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

An admin restored with an off-site copy of `admin.toml` and `ca.key` from before a replacement. The new cluster served the leaked profile, and no current one.

## Cause

`restore` compared only the cluster's ID.

## Fix

It refuses a CA if the access log has the list of a later one. `--use-replaced-ca` overrides that, since a thief can write such a list too, and the newer key may be lost.

## Test

`e2e.TestARestoreDoesNotBringBackAReplacedCA`

## Cost

None.
