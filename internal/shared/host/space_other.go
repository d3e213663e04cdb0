//go:build !linux

package host

// SpaceOf measures a file system only on Linux. Elsewhere it returns the zero value.
func SpaceOf(string) Space { return Space{} }
