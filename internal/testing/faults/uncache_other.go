//go:build !linux

package faults

// dropFromCache leaves the file cached, so a power cut is only a crash here.
func dropFromCache(string) error { return nil }
