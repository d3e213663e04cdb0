package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// lockEmpty takes a directory for a new backup, until the result is closed.
func lockEmpty(dir host.Dir) (io.Closer, error) {
	lock, err := dir.Lock()
	if errors.Is(err, host.ErrLocked) {
		return nil, fmt.Errorf("another command is writing a backup to %s", dir)
	} else if err != nil {
		return nil, err
	}
	if err := mustBeEmpty(dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// mustBeEmpty allows for the file by which Windows locks a directory.
func mustBeEmpty(dir host.Dir) error {
	if names, err := dir.List(); err != nil || slices.ContainsFunc(names, func(name string) bool { return name != ".lock" }) {
		return cmp.Or(err, fmt.Errorf("%s is not empty, and a backup replaces nothing", dir))
	}
	return nil
}

// removeOnError is deferred. It removes the files that an unfinished backup has written, and no others.
func removeOnError(dir host.Dir, written *[]string, err *error) {
	for _, name := range slices.Backward(*written) {
		if *err != nil {
			_ = dir.Remove(name) // Without a manifest, what is left is no backup.
		}
	}
}
