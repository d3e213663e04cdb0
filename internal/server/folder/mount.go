package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A data directory whose disk is not mounted looks like one that was wiped. The machine would repair itself onto the wrong disk,
// and the mount that comes later would be a rollback. Only something outside that directory can tell the two apart.

// ownDiskFile, in a machine's folder, says that its data directory was last seen on another file system than the folder.
const ownDiskFile = "data-is-mounted"

// checkMount refuses an empty data directory that is no longer on a disk of its own. If the folder can't be written, there is no note to go by.
func checkMount(folder string, onOwnDisk bool) error {
	note, data := filepath.Join(folder, ownDiskFile), filepath.Join(folder, DataDir)
	_, noNote := os.Stat(note)
	_, noMarker := os.Stat(filepath.Join(data, MarkerFile))
	switch {
	case onOwnDisk && noNote != nil:
		_ = os.WriteFile(note, []byte("The machine does not start with an empty data/ on this file system while this file exists.\n"), 0o600)
	case onOwnDisk || noNote != nil:
	case errors.Is(noMarker, fs.ErrNotExist):
		return fmt.Errorf("the data directory %s was on a disk of its own, and is now empty and on the folder's: mount that disk, "+
			"or delete %s to start with no data here", data, note)
	case noMarker == nil: // The data has been moved.
		_ = os.Remove(note)
	}
	return nil
}
