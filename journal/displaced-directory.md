# The directory that an install displaces

## The problem

An install exchanged the directory, deleted the old one, and kept a copy that it had rebuilt from paths, modes, owners and data. That lost whatever a bundle can't hold: a socket, a large log, an ACL, and the identity by which a container's mount follows it.

## Options

| Option | Result |
|---|---|
| Replace only a directory that is absent, empty or equal to a version | Simple, but each appliance with factory files needs a visit. |
| Fail the version if the directory can't be copied | The same, for fewer appliances. It does nothing for containers. |
| Keep the old directory, and know it by its SHA-256 | The factory's programs go on writing to their open logs, so the sum is soon wrong. After going back, the agent would also "repair" those logs once a second. |
| **Keep the old directory. Know a version's by its SHA-256, and the factory's by its inode or its SHA-256.** | Chosen |

The new tree is made under the name at which the old one is to stay, so one exchange does both, and no crash falls between them. Whatever has that name is judged when it is needed.
A version's directory still has its copy too, since a container may write to the displaced one. The factory's has none, so an agent that is not root no longer fails at copying root's files.

The first build went by the inode alone. But a disk that is restored by copying may give that number to the trial's directory, which would then pass for the factory's. So the record has the time of birth too.
If a snapshot by copying changes the inodes, and the factory's directory has changed too, the agent has no way back after a restart.

The agent still refuses a first start on a directory that is larger than a bundle. Without that, a slip in `--dir` deleted a database once the first version had passed.

## Mounts

A mount's root in `mountinfo` follows a rename. So any mount whose root has the agent's hidden name shows a former directory, and the agent needs no memory of earlier ones.
A sandbox such as systemd's `ReadWritePaths` mounts the directory over itself. That mount moves away with the old directory, and the service sees the new one. So a mount whose own place has the hidden name does not count.

Refusing before the exchange would shut out the hook that restarts its container, which is a right way to work.
The same test for `--file` was left out. Many containers mount `/etc/hosts` or `/etc/localtime` without caring for changes, and every version would fail.
