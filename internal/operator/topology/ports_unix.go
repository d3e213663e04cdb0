//go:build unix

package topology

type descriptor = int
