# A readmission left a replacing token valid

Status: fixed

## Who found it

Independent testing, on real processes.

## How it showed

An admin revoked a name, made a replacing token, and then readmitted the name with fewer rights. The token's holder joined, got the old rights, and ended the readmitted key.

## Cause

A readmission was inferred from `enrolled >= Replaces`. It takes the last revocation's number, which is always below a later token's.

## Fix

The node that judges an enrolment adds the name's open tokens to the same change, as revoked. Old logs replay as they did. If the join comes first, `enroll` notices that afterwards, and writes no profile.

## Test

`scenario.TestReadmittingANameEndsTheTokenThatReplacesIt`, and the random acts in `e2e/access_random_test.go`
