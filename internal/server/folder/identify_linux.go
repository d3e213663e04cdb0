package folder

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identifyFile returns a file's inode number and birth time, which no copy can be given. File systems reuse inode numbers,
// so one that keeps no birth time, and reports 0, tells fewer copies. The device's number is left out, since a reboot may change it.
func identifyFile(path string) (string, error) {
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &info); err != nil {
		return "", &os.PathError{Op: "statx", Path: path, Err: err}
	}
	return fmt.Sprintf("%d %d.%09d", info.Ino, info.Btime.Sec, info.Btime.Nsec), nil
}
