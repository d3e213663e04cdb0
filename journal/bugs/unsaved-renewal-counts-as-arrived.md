# A certificate that an appliance could not save counted as arrived

Status: fixed

## Who found it

Independent testing of the operator's tools.

## How it showed

A joined appliance's disk was full during `keys ca rotate`. `keys ca retire` passed, and the appliance was shut out at its next restart.

## Cause

The client renewed again with the certificate in its memory, which the cluster takes for saved. It never tried to save that again.

## Fix

Until a certificate of a new CA is saved, the client renews with the old one. It tries to save an unsaved one at each review, and as it closes.

## Test

`e2e.TestACertificateOfANewCACountsAsArrivedOnlyOnceItIsSaved`.

## Cost

A client that can never save holds up `keys ca retire`, which would strand it.
