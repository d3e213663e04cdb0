# The access log only grows

Status: open

## Who found it

A review of the journal.

## How it showed

Each renewal by an admin adds to the log, though the register keeps its size. A node reads the whole log at each start.

## Cause

Each change has the hash of the one before. Backups, archives, `ca.register/` and the admin log all start from the first.

## What was tried

Nothing is changed. A checkpoint of the register would shorten a start, and not the file. Dropping changes would drop the admin log, and the signatures by which a new CA lists the joined keys, and needs new formats in all four places.

## Test

`e2e.TestTheAccessLogDoesNotGrowWhileTheRegisterDoesNot`

## Cost

None.
