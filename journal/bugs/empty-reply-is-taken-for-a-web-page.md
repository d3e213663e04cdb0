# Nothing could be written to a bucket whose empty replies have the type `text/html`

Status: fixed

## Who found it

Independent testing, on release 0.6.

## How it showed

With a server that labels its empty replies to PUT and DELETE so, the archiver stored nothing, and `backup create` failed. Release 0.5 had worked.

## Cause

The test for a proxy's web page went by the type of every successful reply.

## Fix

An empty reply to a write is no page.

## Test

`place.TestAnEmptyReplyToAWriteIsNoWebPageWhateverItsType`.

## Cost

None.
