//go:build unix

package folder

import "golang.org/x/sys/unix"

// onOtherDisks reports whether two paths both exist, and lie on different file systems.
func onOtherDisks(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev != second.Dev
}
