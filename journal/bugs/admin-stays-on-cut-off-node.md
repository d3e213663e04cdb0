# Admin commands stayed on a node that was cut off

Status: fixed

## Who found it

Independent testing of the operator's commands.

## How it showed

With one node of three behind a firewall that rejects, one `keys rotate --emergency` in three waited out its time-out.

## Cause

A status without the control group is an OK reply, so the client never left that node.

## Fix

If a status has no serving control group, and lacks some node, the client moves to another node and asks again. It asks three nodes at most, and returns the fullest view. Every command's status goes this way.

## Test

`TestStatusIsNotTheViewOfANodeThatIsCutOff` in `internal/testing/scenario`. Its first two forms passed without the fix, since a simulated cut is silent, and clients already left such a node. It now uses a stand-in that answers at once.

## Cost

While the control group is really down, and a node is too, a status may take three times as long, and about 2 s more for each move. This was not measured.
