//go:build !linux

package host

// FreeSpace is known only on Linux.
func FreeSpace(Dir) (bytes int64, known bool) { return 0, false }
