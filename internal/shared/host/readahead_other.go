//go:build !linux

package host

// NoReadAhead does nothing on this system.
func NoReadAhead(File) {}

// ReadAhead does nothing on this system, which reads ahead by itself.
func ReadAhead(File, int64, int64) {}
