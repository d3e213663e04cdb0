package enrolment

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Progress counts the steps of a long job. It may be read while the job runs.
type Progress struct {
	Total, Checked, Written atomic.Int64
}

// newFile is a file to be written. Only its owner can read it, unless it is to be like another.
type newFile struct {
	path string
	data []byte
	like fs.FileInfo // This is the file that is replaced. Its access is kept, so that a service can still read what root renews.
}

// write replaces the file atomically and durably.
func (f *newFile) write() error {
	dir, err := host.OpenDir(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	name := filepath.Base(f.path)
	return host.Replace(dir, name, name+".tmp", func(file host.File) error {
		if _, err := file.WriteAt(f.data, 0); err != nil || f.like == nil {
			return err
		}
		access, err := host.ReadAccess(f.path, f.like)
		if err != nil {
			return err
		}
		return access.Apply(file)
	})
}

// ReplaceFile replaces a file atomically and durably, and keeps the access that old describes.
func ReplaceFile(path string, data []byte, old fs.FileInfo) error {
	return (&newFile{path, data, old}).write()
}

// writeAll prepares each item's file, which may be none, and writes them only if none has failed.
// In between it calls ready, whose error also keeps all from being written.
func writeAll(ctx context.Context, items int, progress *Progress, prepare func(i int) (*newFile, error), ready func() error) error {
	progress.Total.Store(int64(items))
	files := make([]*newFile, items)
	err := inParallel(ctx, items, func(i int) (err error) {
		files[i], err = prepare(i)
		progress.Checked.Add(1)
		return err
	})
	if err == nil {
		err = ready()
	}
	if err != nil {
		return err
	}
	return inParallel(ctx, items, func(i int) (err error) {
		if files[i] != nil {
			if err = files[i].write(); err == nil {
				progress.Written.Add(1)
			}
		}
		return err
	})
}

func inParallel(ctx context.Context, items int, do func(i int) error) error {
	workers, failed := errgroup.WithContext(ctx)
	workers.SetLimit(64) // With many workers, the file system can share their syncs.
	for i := 0; i < items && failed.Err() == nil; i++ {
		workers.Go(func() error { return do(i) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}
