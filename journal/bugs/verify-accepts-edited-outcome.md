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

Without `--contents`, the same edit still passed, and so named the committed digest as turned away. A `reused` verdict now leaves out the statement's own digest beside a change, so a file that has it there is refused.
Any other edit of `rejected` names contents that really can never commit under the ID. It gives, byte for byte, the verdict that a writer of those contents gets, so no check can refuse one and accept the other.

## Test

`e2e.TestVerifyTakesContentsOnlyWhereASignatureProvesTheirOutcome`.

## Cost

`verify --contents` exits 1 for every reused verdict. To check the contents that won, verify the verdict from `lookup`.
Release 0.4 wrote the refused form if an `Update` raced a `Put` with the same ID and the same contents. Such a file verifies once `rejected.digest` is taken out.
