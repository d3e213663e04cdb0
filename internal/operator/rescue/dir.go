package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// lockEmpty takes a directory for a new backup, until the result is closed.
func lockEmpty(dir backup.Place) (io.Closer, error) {
	lock, err := dir.Lock()
	if errors.Is(err, host.ErrLocked) {
		return nil, fmt.Errorf("another command is writing a backup to %s. In a bucket, one that was killed or cut off counts too: use another place", dir)
	} else if err != nil {
		return nil, err
	}
	if err := mustBeEmpty(dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func mustBeEmpty(dir backup.Place) error {
	if names, err := dir.List(); err != nil || len(names) > 0 {
		return cmp.Or(err, fmt.Errorf("%s is not empty, and a backup replaces nothing", dir))
	}
	return nil
}

// removeOnError is deferred. It removes the files that an unfinished backup has written, and no others.
func removeOnError(dir backup.Place, written *[]string, err *error) {
	for _, name := range slices.Backward(*written) {
		if *err != nil {
			_ = dir.Remove(name) // Without a manifest, what is left is no backup.
		}
	}
}
