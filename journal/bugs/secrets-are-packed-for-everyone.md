# Packing gave some secrets a mode that everyone can read

Status: fixed

## Who found it

Independent testing.

## How it showed

Three ways, each with exit code 0 and the secret in `--diff`: a PEM key whose label has a digit; the rule `secret **/*.env`, which fitted only one level; and a `.ledgerlock-modes` above the bundles.
Wider tests then showed keys in other formats, files in a closed directory, files closed only to the group, ACLs, and a modes file under a slightly wrong name.

## Cause

Each guard knew one shape of its case. A key was one regular expression, and a closed file was compared only with its own directory.

## Fix

A umask closes everything alike, so packing refuses any file that fewer users can reach than can read something else in the source. At first the top directory's mode did not count, since temporary directories are closed. A second test showed such files installed in an open directory, so it counts unless the modes file has the line `0755 /`.
A rule that is unsupported, or would not be read, is an error. Keys are still known by their formats, which is a list, so a secret with no known form needs its line.

## Test

`envelope.TestEveryKindOfPrivateKeyNeedsAMode`, `TestWhatIsClosedByAnythingButAUmaskNeedsAMode`, `TestAnACLThatDeniesSomeoneNeedsAMode` and `TestARuleThatWouldNotBeFollowedIsAnError`.

## Cost

Some sources that packed before need a line in the modes file.
