# status --strict passed anchors that could not return from a restart

Status: fixed

## Who found it

Independent testing of the anchors.

## How it showed

With a firewall between two anchors, or with memory directories that they could not use, the gate exited 0. The restart that it allowed left them cold.

## Cause

Status heard only whether an anchor stored its nodes' writes.

## Fix

An anchor tells its nodes, with its life, which peers it can't reach and whether its memory has failed. Both are problems in `status`.

## Test

`anchor.TestANodeHearsWhatWouldKeepAnAnchorFromReturning`.

## Cost

A cluster that runs on Linux without a usable memory directory now fails `status --strict`.
