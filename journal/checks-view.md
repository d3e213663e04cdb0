# What the check sees

## The problem

The check must see what the program will, and must not change real files by writing beside `$1`. A copy of the file's directory met the second need. It passed bad versions whenever a wildcard found nothing in it: above the directory, past the copy's limits, or by an absolute path.

## Options

These were weighed by reading, and only the last was built.

| Option | Result |
|---|---|
| Mount the new file over the real one, and give the real path as `$1` | It needs no copy. But what the check writes beside `$1` is real again, and an agent that may not mount gains nothing. |
| An overlay over the file's directory | It throws writes away. But it hides the mounts and sockets below, swallows the logs that a check writes by absolute paths, and is missing from small kernels. |
| A user namespace, for agents that are not root | `sudo` stops working in the check, and other users' files change owners. |
| Fail whenever the copy is incomplete | A file in a large `/etc` could never be checked. |
| **Keep the copy, at its real path within the folder, among links to what lies above. Where the agent may mount, add the real path and what the copy lacks. Otherwise an incomplete copy fails.** | Chosen |

A file that does not exist yet has nothing to mount over, and a placeholder would be seen by the real service. So the check's namespace covers the directory with one in memory, and mounts each entry again.

An agent that may not mount still shows the old contents at an absolute path, and says so at its start.
