//go:build !linux

package host

// SetAside does nothing here. On Linux it keeps space for a file to grow into.
func SetAside(File, int64) {}
