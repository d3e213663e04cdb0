package faults

import "golang.org/x/sys/unix"

// limitFiles makes a process's writes fail past an offset in any file, as they do on a full disk.
// Unlike a small file system, it needs no privileges.
func limitFiles(pid int, size uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: size}, nil)
}
