# `verify --contents` accepted a commit that was edited to `reused`, and refused a sound closure

Status: fixed

## Who found it

Independent testing of the commands.

## How it showed

A committed verdict with `outcome` set to `reused`, and a made-up `rejected`, gave exit 5 beside the very file that had committed. The verdict of a commit that `resolve` had closed gave `bad_proof` beside its own file.

## Cause

The command compared the file with the signed digest, whatever the outcome. A reused verdict's digest is that of the other contents, and a closure by `resolve` has none.

## Fix

`--contents` passes only if a signature shows that the outcome is that of the file. A closure by `resolve` is about all contents. No reused verdict passes, and without `--contents` the command says what its proof leaves open.
We first meant to accept a file whose digest is the rejected one. But no signature covers the salt, so an edited salt would make the committed file pass as rejected.

## Test

`e2e.TestVerifyTakesContentsOnlyWhereASignatureProvesTheirOutcome`.

## Cost

`verify --contents` exits 1 for every reused verdict. To check the contents that won, verify the verdict from `lookup`.
