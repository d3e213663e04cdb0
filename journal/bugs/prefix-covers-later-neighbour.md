# A prefix without a separator covers a neighbour that is enrolled later

Status: open

## Who found it

A review of the journal.

## How it showed

`enroll gateway --write fleet/a` passed, and covered `fleet/a17/`.

## Cause

A prefix is plain text. The guard let a number follow a word, and sees only the prefixes that exist.

## What was tried

`enroll` now refuses `fleet/a` if `fleet/a17/` is enrolled already. The other order remains.

Refusing the later name would also refuse every appliance under a prefix that is open on purpose, since the register does not record `--open-prefix`. Requiring a separator would refuse the scripts that give an object's whole name.
A fix needs certificates that say where a prefix may go on, which every node and client must read alike.

## Test

`e2e.TestAPrefixCoversNoNeighbourThatIsEnrolledLater`. `e2e.TestEnrollRefusesAPrefixThatAnotherClientsNumberFollows` covers the part that is fixed.

## Cost

Such a prefix needs `--open-prefix`.
