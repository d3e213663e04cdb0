# A region that had begun a rollout went past the admin's failed canary

Status: fixed

## Who found it

Independent testing of the clients and connectors.

## How it showed

A profile for `site/eu/` tried an ID on one object. The admin ran it over `site/` in waves, and stopped at a failed canary. The region ran it again without waves, and gave all its objects the file.

## Cause

The waves were noted only in the records over the admin's prefix, which the region can't read. A run with a record of its own ignores the mark.

## Fix

A run in waves also notes them in the records under its prefix, as an abort does (`internal/client/fleet/earlier_waves.go`).

## Test

`scenario.TestARegionalRunKeepsToAWiderRunsWaves`

## Cost

One commit for each such record.
