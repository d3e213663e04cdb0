# A running client never took up its profile's new addresses

Status: fixed

## Who found it

Independent testing.

## How it showed

The whole cluster moved, and `move` was run on an appliance's profile. Its agent, its gateway and a TypeScript program went on dialing the old addresses until they were restarted.

## Cause

Both clients read the profile again for each connection, but took only its certificate and CA.

## Fix

The Go client takes the file's addresses after each dial that fails, unless the program has set its own. The TypeScript client takes them with the certificate.

## Test

`ledgerlock.TestARunningClientTakesTheAddressesOfItsEditedProfile`, and "a running client takes up its profile's new addresses" in `clients/typescript/test/links.test.ts`.
