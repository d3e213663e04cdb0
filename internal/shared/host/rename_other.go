//go:build !linux

package host

import (
	"errors"
	"os"
)

// renameUnlessTaken fails here. On Linux it renames an entry of a directory, unless the new name exists.
func renameUnlessTaken(*os.Root, string, string) error { return errors.ErrUnsupported }
