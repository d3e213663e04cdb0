//go:build !linux && !windows

package host

import "syscall"

var (
	noRoomErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT}
	damageErrors = []syscall.Errno{syscall.EIO, syscall.EBADMSG}
)
