//go:build !linux

package local

import "syscall"

// childAttributes leave a child in its parent's process group, so that a terminal's signals reach both.
func childAttributes() *syscall.SysProcAttr { return nil }
