# A chrooted process hid a container's mount of the former directory

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** The container was left no files, and the agent reported `applied`.

**Cause.** The agent read one process of each namespace, and a process lists only the mounts below its root.

**Fix.** It reads one for each namespace and root directory.

**Test.** The tester's script. No test in the repository has a chroot.

**Cost.** None.
