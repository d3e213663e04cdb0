# The tests of hangups failed under nohup

Status: fixed

## Who found it

A review of the tests.

## How it showed

Both tests failed if SIGHUP was ignored when they started.

## Cause

A child inherits an ignored signal, and the command leaves SIGHUP alone in that case, as it should.

## Fix

The tests' process installs a handler, so its children start with the default.

## Test

`e2e.TestServicesOutlastAHangup` and `TestAHangupEndsACommitAsUnknown`, run under `nohup`.

## Cost

A hangup no longer ends the tests' own process.
