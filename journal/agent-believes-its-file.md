# The agent believes its file, and reads the head before it installs

## The problem

A dozen bugs of the agent lay just outside its search, whose rows were picked by hand. None crossed a restored record with a window, and no flag ever changed at a restart.

The search now generates all 210 pairs of 21 faults, flags and kinds of start. It has two more rules: no version is installed that was replaced while it waited, and a restored record takes no applied version back. On the old machine, 84 rows failed.
Many were faults of the model, which had never met a first version with no file before it, or a flag that comes during a trial. The real ones were the stale install, the rewind, the lost policy, the unread approval and the forgotten revert. The whole search has about 2 million states, and had 0.9 million.

## A record that may be old

| Option | Result |
|---|---|
| Three cases, for the window, the repair and the way back | Not built. A newer head that arrives meanwhile brings the rewind back. |
| A head that the file holds becomes good once it passes its check | Tried in a study, and two scripts held. But it counts as applied before any hook or test of the link, and a bad head that someone has copied into place ends the way back. |
| **Keep the mirror for good. Without one, drop the record if the file holds the head, and give the head a trial with no window.** | Chosen. A restore of the state directory is then a recorded fact, and the floor outlasts it. |

Keeping the mirror only for agents with roots would have spared the others a hidden folder. But it also ends a restored rejection, and a file that is unkept while a later head waits.
A record starts a mirror only once the agent has its version's contents. Otherwise a restart would take an old record of 0.6 for a current one.

## A head that may be old

| Option | Result |
|---|---|
| Always test a new connection | A handshake for each install, from a whole wave at once |
| Read the head only after a wait | It needs a list of all that can take long, and a frozen machine is on no such list. |
| **Always read the head, on the open connection** | Chosen. It costs one read. |

A busy object must not starve a slow check, so after three skips a replaced version may still go first, unless the next one has reverted it. A wait or a failed read starts that count again.
