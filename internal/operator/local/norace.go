//go:build !race

package local

// Race reports whether this program, and so the servers that it builds, have the race detector.
const Race = false
