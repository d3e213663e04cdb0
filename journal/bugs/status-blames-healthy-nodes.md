# With one node shut out for its release, status blamed the others or exited 0

Status: fixed

## Who found it

Independent testing of upgrades.

## How it showed

A node was put back to the previous release too late. When `status` asked that node, it called the healthy ones unreachable. When it asked another, it showed every replica as joined, and exited 0.

## Cause

`status` showed the view of the first node that answered. And a node that was shut out still reported its replicas as joined.

## Fix

The client asks another node if the first may be cut off: see [that entry](admin-stays-on-cut-off-node.md). The replicas of a node below the level in use count as not joined.

## Test

`TestStatusIsNotTheViewOfANodeThatIsCutOff` in `internal/testing/scenario`, and `TestReplicasOfANodeThatIsShutOutHaveNotJoined` in `internal/server/cluster`.

## Cost

None beyond that entry's.
