# The check judges a file away from its neighbours

Status: fixed

## Who found it

Independent testing, with a public `nginx.conf`.

## How it showed

With `include types.conf`, a good version failed `nginx -t -c "$1"`. With `include conf.d/*.conf`, the pattern matched nothing, so a version that clashed with an included file passed, and was reported as applied.

## Cause

The check got its copy in an empty folder of the state directory.

## Fix

That folder now repeats the directories that lead to the file, with a link to everything else in them, so `../` works too. The file's name there leads to a hidden copy beside the file, so a check that resolves the link finds the same neighbours.

| Not chosen | Why |
|---|---|
| Only a hidden copy beside the file | Some programs go by the name, and a neighbour that includes the file would get the old one. |
| A real copy among the links | The state directory [must not hold contents](agent-copies-contents-to-its-state.md). |
| A mount over the file, in a namespace | It needs Linux, and rights that an agent may lack. |

## Test

`agent.TestTheCheckFindsTheFilesNeighboursHoweverItLooksForThem`

## Cost

Each check makes a link for each entry of those directories. One above the file's own gets none if it has over 2,000 entries, or can't be listed.

A check that writes beside `$1` now writes through those links: one that rendered its own `nginx.conf` there emptied the real one. And a link to the file from another directory, as from `sites-enabled`, still leads to the old contents, unless `--file` names that link. The manual states both.
