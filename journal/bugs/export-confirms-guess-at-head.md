# An export without contents let its reader test guesses at the head

Status: fixed

## Who found it

A review of the manual, which described it.

## How it showed

`audit --export` gave the salt of the head's digest. Whoever had the file could find a short secret in a known template by trying them all.

## Cause

The salt was there so that `verify --contents` could check a file against the head.

## Fix

An export has salts only with `--with-contents`. To let a reader check the head alone, hand over `get --json` too, whose hash is the export's head. `verify --contents` on an export without the salt says so.

## Test

`e2e.TestAnExportConfirmsNoGuessAtItsContents`.

## Cost

That check needs a second file. Exports of earlier releases verify as before.
