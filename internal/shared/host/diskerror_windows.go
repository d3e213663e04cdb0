package host

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// Windows never returns ENOSPC or EIO. They are listed for the simulated disk.
var (
	noRoomErrors = []syscall.Errno{syscall.ENOSPC, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}
	damageErrors = []syscall.Errno{
		syscall.EIO, windows.ERROR_CRC, windows.ERROR_IO_DEVICE, windows.ERROR_SECTOR_NOT_FOUND,
		windows.ERROR_FILE_CORRUPT, windows.ERROR_DISK_CORRUPT, windows.ERROR_DATA_CHECKSUM_ERROR,
	}
)
