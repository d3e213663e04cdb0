# The check judges a file away from its neighbours

Status: fixed

## Who found it

Independent testing, with a public `nginx.conf`.

## How it showed

With `include types.conf`, a good version failed `nginx -t -c "$1"`. With `include conf.d/*.conf`, the pattern matched nothing, so a version that clashed with an included file passed, and was reported as applied.

## Cause

The check got its copy in an empty folder of the state directory.

## Fix

The check now gets the file among copies of its neighbours, in a hidden folder beside the file. [The entry on bundles](../bundles.md#the-check) has the options, and the first fix, which used links.

## Test

`agent.TestTheCheckFindsTheFilesNeighboursHoweverItLooksForThem` and `agent.TestACheckThatWritesBesideItsFileChangesNothing`

## Cost

Each check copies the file's directory, up to 16 MiB. An include that begins with `../` finds nothing.
