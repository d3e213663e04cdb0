//go:build unix && !linux

package folder

import (
	"fmt"
	"os"
	"syscall"
)

// identifyFile returns a file's inode number.
func identifyFile(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino), nil
}
