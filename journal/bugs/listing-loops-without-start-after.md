# A bucket that ignored start-after was listed without end

Status: fixed

## Who found it

Independent testing of the archive, on release 0.4.

## How it showed

The archiver sent over 100 listings a second, and archived nothing. `restore` ignored its time-out.

## Cause

The listing trusted the server to skip, so the same base was found again and again.

## Fix

The listing skips those names itself. A server that lists out of order is refused with a message.

## Test

`place.TestAListStartsWhereItShouldThoughTheServerIgnoresThat`.

## Cost

Such a server sends every name for each listing.
