//go:build !linux

package host

// SetAside does nothing here. On Linux it keeps space for a file to grow into.
func SetAside(File, int64) {}

// KeepInPlace does nothing here. On Linux it keeps writes over a file from needing free space.
func KeepInPlace(File, int64) {}
