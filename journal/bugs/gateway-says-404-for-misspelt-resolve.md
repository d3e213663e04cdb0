# The gateway answered a resolve on a misspelt object with 404

Status: fixed

## Who found it

Independent testing of the gateway.

## How it showed

The status looked like proof that nothing had committed, though the ID had committed on the right object. Only the body said `unknown`.

## Cause

The library refuses such a resolve with `ErrNotFound`, and the gateway gave that the status of a missing object.

## Fix

No answer about an ID has status 404. This one has 400, with the same body.

## Test

`e2e/gateway_port_test.go` resolves an ID on another object.

## Cost

A caller that tested for 404 before adding `creation=true` must test the body's `code`, which is still `not_found`.
