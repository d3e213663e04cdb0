# An error inside a listing ended an archive early, and a proxy's 404 counted as damage

Status: fixed

## Who found it

A comparison of the code with S3's reference and with its client library, and then a mock bucket.

## How it showed

After one 200 with an `<Error>` body, `backup extract` and `restore` exited 0 with old contents. After one plain 404, the archiver gave up an intact base.

## Cause

The library checks no root element of a list, so any XML is an empty and complete one. It makes up `NoSuchKey` for any 404 without XML.
The same kind, found by reading on: it takes any 200 for a stored or deleted object, and any 200 for the range that a broken download asks for.

## Fix

The transport passes on only replies that have S3's form (`place/replies.go`). The library repeats the other requests, and then fails with an error that is neither an absence nor damage.
`findLastCopy`, which lets an old base be deleted if its listing has no wanted version, needed no change: it already kept the base after a failed listing.

A reply of the type `text/html` is a proxy's too, since nothing is stored with that type. Any other with status 200, a length and a date still passes for an object, and so for damage. Nothing that every server sends tells them apart. That gives no wrong data, since segments and backups are verified.

## Test

`place.TestOnlyTheBucketsOwnAnswersCount` and `place.TestADownloadTakesNoOtherRangeThanItAskedFor`.

## Cost

Each page of a list is parsed twice.
