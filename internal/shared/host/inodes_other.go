//go:build !linux

package host

// Inodes returns how many files a directory's file system can hold, and how many more. Both are 0 if it has no known limit.
func Inodes(string) (total, free int64) { return 0, 0 }
