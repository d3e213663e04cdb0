# After an upgrade, a new CA shut out connected clients without --force

Status: fixed

## Who found it

Independent testing of the operator's tools. No release had it.

## How it showed

Release 0.4 had replaced the CA once, and the admin's notes of the renewed profiles were lost. The next `keys ca rotate` exited 0, and said that the earlier replacement had shut those clients out.

## Cause

It took a log without a client's arrival for proof that there was none. Release 0.4 records no arrivals.

## Fix

A CA's list now says whether arrivals are recorded from its start. Without that, or after a restore that may have lost changes, the command refuses over such clients.

## Test

`deploy.TestAClientIsLeftBehindOnlyIfTheLogWouldHaveItsArrival`.

## Cost

Clients that a replacement under 0.4 has shut out must be revoked, or passed with `--force`.
