# `watch --cursor` into a pipe skipped lines if the consumer crashed

Status: fixed

## Who found it

A review of the manual, which described it.

## How it showed

The cursor passed lines that were still in the pipe. A consumer that crashed before it had read them never got them.

## Cause

A write to a pipe or a socket succeeds before anybody has read it.

## Fix

`--cursor` refuses such an output. `--after FILE` takes its place there: it only reads the file, and prints each cursor after its lines, for the consumer to store.

## Test

`e2e.TestAPrefixWatchLeavesItsCursorToTheReaderOfAPipe`.

## Cost

A script that pipes `watch --cursor` must append to a file, or use `--after`.
