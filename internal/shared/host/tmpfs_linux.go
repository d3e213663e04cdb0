package host

import "golang.org/x/sys/unix"

// InMemory reports whether a path is known to be on tmpfs, which a reboot empties.
func InMemory(path string) bool {
	var system unix.Statfs_t
	return unix.Statfs(path, &system) == nil && system.Type == unix.TMPFS_MAGIC
}
