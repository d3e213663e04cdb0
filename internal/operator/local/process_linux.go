package local

import "syscall"

// childAttributes kill a child when its parent dies, even a paused one. Its own process group keeps
// a terminal's Ctrl-C from it, so that the parent chooses the order of stopping.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
