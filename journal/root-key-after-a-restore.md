# Which root key a restore uses

## The problem

A new control group put its first keyring under the first key of `root-keys`. The documented change appends the new key, so a restore went back to the key that had been given up, perhaps because it leaked.
`accept-loss` checked no keys at all, and a backup from before a change stopped every node that got the new shard.

The checks had all the parts, but never in one run. The simulator changed root keys only in its general test, and accepted losses only in another, with one key.
The fault runs had `identity` for keys, and `disaster` and `restore-cluster` for the rest. Every restore was given a file with one key.

## Options

| Option | Outcome |
|---|---|
| The last key in the file | Wrong for a key that was added and never used, and for a file in any other order. |
| Refuse a file with several keys | A backup from the middle of a change needs two. |
| The key of the shards' stored state | A change can be only in the log after the last checkpoint, or only in the control group. |
| **The control group's key when the backup ends** | Chosen, and named in the manifest. For the first release's backups it is the newest keyring in any part, its log included. |

The new cluster's first map names the key. Putting it first in each file is not enough, since whoever distributes `root-keys` may put the old order back.

A backup from before the change can't know of it, and the file can't tell a key in use from one that was only added. So `keys root use` leaves a note beside the profile, and `restore` follows that if it is later than the backup.
If the file lacks the later key, the command refuses until `--use-root-key` names the old one, which in a disaster may be all that is left.

## A second fault behind the first

A restored control group starts at revision 0, and the scheduler follows up a shard's rewrapping only until the shard reports the current revision, which 0 always satisfies.
So a shard that came from the backup under another key never finished, while `keys root status` said that no other key was needed. Deleting that key would have lost the contents.
A restored cluster now makes one change, to the key in use. The leader proposes it, so no entry is applied differently. For about a checkpoint's time the status then says to keep the older keys.

We tried to fold that change into the first rotation, to save the step. A late copy of such a call could replace the keys of generation 1 that an old leader had made, so it stays separate.

## What covers it now

`TestALossMeetsAChangeOfRootKey` changes the key between the backup and the loss, amid faults. In its first 30 seeds, 25 losses were accepted, 15 backups were first refused, and 6 changes were left unfinished.
Two seeds failed on the test's own mistake: it read up to the newest confirmed version, which the loss had taken. The simulator still restores no whole cluster. Scenarios and the `restore-cluster` fault run do.
