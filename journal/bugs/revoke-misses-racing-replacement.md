# `revoke` exited 0 and revoked nothing, if a replacing join overtook it

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A name was revoked within the second in which its replacing token was made. The join landed between the command's lookup and its change, and the new key stayed served.

## Cause

The revocation takes its number from the clock before it is sent. The token had the same number, so the new certificate was not below it.

## Fix

`revoke` looks the names up again, and repeats itself for each that is not revoked. Any failure after the first change has been sent now exits 4, and so does one in a later part of a long list.

## Test

`scenario.TestRevokingANameEndsAKeyThatReplacesItMeanwhile`. Its first version only started the two calls at various times, and passed without the fix. It now pauses the admin for the length of the join.

## Cost

One more lookup for each revocation.
