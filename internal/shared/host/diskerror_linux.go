package host

import "syscall"

var (
	noRoomErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT}
	// ext4 and XFS report a wrong checksum as EBADMSG, and a malformed structure as EUCLEAN. ZFS reports a wrong checksum as EBADE.
	damageErrors = []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN, syscall.EBADE}
)
