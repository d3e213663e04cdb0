# A commit with invalid protobuf was stored, and other clients could not read it

Status: fixed

## Who found it

Independent testing of how nodes serve requests.

## How it showed

A commit whose `expected` held an unknown group with a mismatched end got a receipt. Every reply with that version then ended the TypeScript client's connection.

## Cause

The generated decoder skips a group without matching its end, and keeps it as an unknown field. Admission put the client's own messages into the log, with up to 4 KiB of such fields, which no binding covers.

## Fix

A client's request with a group is `INVALID`. Admission drops all unknown fields from a commit, an `Open` and a `Resolve`, so that none is logged. Reads drop them too, from the versions that earlier releases stored.

## Test

`TestUnknownFieldsAreNotStored` in `internal/testing/scenario/admission_test.go`, and `TestUnknownFieldsThatAnEarlierReleaseLoggedAreNotServed` in `internal/server/ledger`.

## Cost

Not measured.
