//go:build !linux

package host

import "io/fs"

// ACLDenies knows only the ACLs of Linux.
func ACLDenies(string, fs.FileMode) (bool, error) { return false, nil }

func readAttributes(string) (map[string][]byte, error) { return nil, nil }

func (osFile) setAttributes(map[string][]byte) error { return nil }
