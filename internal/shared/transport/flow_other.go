//go:build !linux && !darwin && !freebsd && !windows

package transport

// forbidFragments fails, and so keeps a client on TLS.
func forbidFragments(uintptr, bool) error { return ErrNoDatagrams }
