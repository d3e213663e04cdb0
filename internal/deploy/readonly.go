package deploy

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/node"
)

// ReadOnly is a directory whose files are only read, as on a write-protected disk.
func ReadOnly(path string) host.Dir { return readOnlyDir{host.DirAt(path)} }

type readOnlyDir struct{ host.Dir }

func (d readOnlyDir) Open(name string) (host.File, error) {
	f, err := os.Open(filepath.Join(d.String(), name))
	return readOnlyFile{f}, err
}

func (readOnlyDir) SyncDir() error { return nil }

type readOnlyFile struct{ *os.File }

func (f readOnlyFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (readOnlyFile) Sync() error { return nil }

// onReadOnlyDisk reports whether any of a node's data directory is on a file system that refuses all writes.
func onReadOnlyDisk(folder string) bool {
	return slices.ContainsFunc([]string{".", logDir, storeDir}, func(dir string) bool {
		// On any other, this finds no such file.
		return errors.Is(os.Remove(filepath.Join(folder, DataDir, dir, "no-such-file")), syscall.EROFS)
	})
}

var errWritableAgain = errors.New("the disk can be written again: start the node again, and it will rejoin")

// offerReadOnly runs a node that only offers its disk for a salvage, for as long as that is read-only.
func offerReadOnly(ctx context.Context, folder string, config node.Config) error {
	config.ReadOnly, config.MarkLevel, config.LogDir = true, nil, ReadOnly(filepath.Join(folder, DataDir, logDir))
	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for running.Err() == nil && onReadOnlyDisk(folder) {
			host.Sleep(running, host.Real, time.Second)
		}
		stop()
	}()
	if err := node.Run(running, config); err != nil || ctx.Err() != nil {
		return err
	}
	return errWritableAgain
}
