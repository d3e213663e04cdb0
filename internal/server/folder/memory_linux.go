package folder

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// checkMemoryBase refuses a directory that is on a disk, or in which another user could rename files.
func checkMemoryBase(base string) error {
	var system unix.Statfs_t
	var status unix.Stat_t
	if err := unix.Statfs(base, &system); err != nil {
		return fmt.Errorf("%s: %w", base, err)
	}
	if err := unix.Lstat(base, &status); err != nil {
		return fmt.Errorf("%s: %w", base, err)
	}
	othersMayRename := status.Mode&0o002 != 0 && status.Mode&unix.S_ISVTX == 0
	switch {
	case system.Type != unix.TMPFS_MAGIC:
		return fmt.Errorf("%s is not on tmpfs", base)
	case status.Mode&unix.S_IFMT != unix.S_IFDIR:
		return fmt.Errorf("%s is a link, or no directory", base)
	case status.Uid != 0 && int(status.Uid) != os.Geteuid(), othersMayRename:
		return fmt.Errorf("another user may change %s", base)
	}
	return nil
}

// Uptime is the time since this machine booted, including any time for which it was suspended.
func Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every kernel that Go supports has this clock.
	return time.Duration(now.Nano())
}
