# Daemons and their surroundings

The tests ran every daemon with a patient reader of its output, as an ordinary process, on a plain file in a writable directory. Each fault here is one of those assumptions failing.
`e2e/daemon_linux_test.go` and `e2e/access_linux_test.go` now take them away, with pipes, mount and PID namespaces, and ACLs.

## Logging

Go ends a process that writes to a broken pipe on descriptor 1 or 2. With a reader that had gone, or one that had stopped with its pipe full, a cluster never became healthy.

| Option | Outcome |
|---|---|
| Ignore SIGPIPE | Does nothing for a stopped reader, and hooks would inherit it. The signal is caught instead. |
| Make the descriptor non-blocking | The flag is shared with the shell and with everyone else on that pipe, and lines would be cut. |
| **A queue of 1 MiB, which drops whole writes and counts them** | Chosen. |

A queue loses the last lines before a crash, and the store logs why it can't go on and then exits at once. So an error waits up to 50 ms for the queue to empty.
A reader that misses that gets no more waits until it has caught up. A normal exit waits up to 2 s.
The runtime's own report of a panic still goes straight to descriptor 2, so a stopped reader would hold a panicking node there. To its peers that is a paused node.

**Hooks** wrote to the agent's standard error, so they died or hung with it, and a full log disk made `echo` fail the hook. A pipe into the agent's queue fixes that, and brings a new fault:
a service that the hook leaves running would die of SIGPIPE when the agent ends. A temporary file has no such problem, and no bound. So a small shell relay sits between them.
It copies to the agent, then to the old standard error, then to nothing, and ends with its last writer.

## Orphans

As a container's first process the agent inherits every orphan. Zombies are more than untidy: a hook that waits for an old service with `kill -0` never ends.
A reaper on its own goroutine would race with `exec.Cmd.Wait` for the hook's status, and running a copy of itself as an init would cost an appliance a second process's memory.
So one goroutine waits for any child, both during a hook and between hooks.

## Replacing a file

With an ACL, a mode's group bits are the ACL's mask. Copying the mode without the ACL gave the group the mask's rights, and took away the named users'.
The opposite happened under a directory's default ACL: the new file inherited entries that the old one lacked, and the mode enabled them. `renew` had both faults, on files that hold private keys.

The order is owner, other attributes, ACL or its removal, mode. The file starts at 0600, which masks inherited entries, so no step lets in more than the last.
IMA and EVM signatures are left out, since they are about the old contents. If an attribute can't be kept, the old file stays.

A single-file bind mount can't be replaced by a rename. Writing it in place would work, but a reader or a power cut could see half a version, so the agent refuses at its start.
It finds the mount by trying a hard link, which fails with EXDEV. Device numbers don't differ for a bind mount within one file system, and `statx` reports mounts only from Linux 5.8.
The same trial refuses a read-only directory, or an owner that the agent can't give. A full disk is not refused, because that passes.

The agent used to resolve symbolic links once. After `current` was pointed at a new release's directory, it kept a file that nobody read. It now resolves them at each look.
