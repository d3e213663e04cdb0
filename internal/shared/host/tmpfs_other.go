//go:build !linux

package host

// InMemory reports whether a path is known to be on tmpfs. Only Linux tells.
func InMemory(string) bool { return false }
