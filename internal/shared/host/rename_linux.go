package host

import (
	"os"

	"golang.org/x/sys/unix"
)

// renameUnlessTaken renames an entry of a directory, and fails if the new name exists. Some file systems can't do that.
func renameUnlessTaken(root *os.Root, from, to string) error {
	dir, err := root.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.Renameat2(int(dir.Fd()), from, int(dir.Fd()), to, unix.RENAME_NOREPLACE)
}
