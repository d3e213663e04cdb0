# A replacement took away the rights that its name had gained since the token was made

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

A spare was in the post with its token, and the fleet got another prefix. The spare joined, and the name had lost that prefix for good.

## Cause

The token copied the name's rights when it was made. It copied the whole entry, too, and not only the rights that were meant for the appliance that had joined.

## Fix

From feature level 5 on, a token without prefixes says that its name keeps its rights. The register gives it the name's present ones until it is used, and from then on those of the join, so a repeat finds its key. A replacement of the CA accepts those rights if the admin has certified them for the replaced appliance.

## Test

`scenario.TestAReplacementKeepsTheRightsThatItsNameHasByThen`, `e2e.TestANewCAWaitsForAReplacedApplianceAndListsItsRights`, and the random acts in `e2e/access_random_test.go`
