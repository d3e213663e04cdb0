# A replacement of the CA that could not write its key ended every token

Status: fixed

## Who found it

Independent testing of the operator's tools. No release had it.

## How it showed

With `ca.key` on a read-only disk, `keys ca rotate` failed. Joins were then refused, though `token list` said `valid`, and `restore` refused the only CA there was.

## Cause

The command stored the new CA's list before it had written any file. A token's state did not follow that list.

## Fix

The pending key and the former profile are written first. A command that is killed after the list still ends the tokens, and `token list` then says so.

## Test

`e2e.TestARotationThatCannotWriteItsFilesEndsNoToken`.

## Cost

None.
