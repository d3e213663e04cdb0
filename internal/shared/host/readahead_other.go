//go:build !linux

package host

// NoReadAhead does nothing on this system.
func NoReadAhead(File) {}
