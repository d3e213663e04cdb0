package place

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A path leads to another directory while its disk is not mounted, and what is written there is hidden by the next mount.
// So an archiver leaves a mark in its directory, records in its state directory that it has, and from then on requires the mark.

const markName = ".ledgerlock-archive"

// markedTree is a tree that fails every call while it lacks its mark.
type markedTree struct {
	tree
	stateDir, record string

	mu     sync.Mutex
	marked bool
}

// OpenArchive is Open for an archiver. If anew is set, it takes a directory that lacks the mark.
func OpenArchive(where string, findStateDir func() (string, error), anew bool) (backup.Store, error) {
	if IsBucket(where) {
		return Open(where)
	}
	stateDir, err := findStateDir()
	if err != nil {
		return nil, err
	}
	path, err := host.Abs(where)
	if err != nil {
		return nil, err
	}
	t := &markedTree{tree: tree(where), stateDir: stateDir, record: fmt.Sprintf("archive-%x", sha256.Sum256([]byte(path)))}
	if _, err = os.Stat(filepath.Join(stateDir, t.record)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	t.marked = err == nil && !anew
	return t, nil
}

// check fails if the mark has been made, and is not there.
func (t *markedTree) check() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, err := os.Stat(t.path(markName)); t.marked && err != nil {
		// The cause is not wrapped, since callers would take it for a missing object.
		return fmt.Errorf("%s is not the directory that has this archiver's archive: mount its disk, or start a new one there with --new-base (%s)", t, err.Error())
	}
	return nil
}

// mark makes the mark and then its record, unless it has.
func (t *markedTree) mark() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.marked {
		return nil
	}
	for _, path := range []string{t.path(markName), filepath.Join(t.stateDir, t.record)} {
		dir, err := host.OpenDir(filepath.Dir(path))
		if err == nil {
			err = errors.Join(os.WriteFile(path, nil, 0o600), dir.SyncDir())
		}
		if err != nil {
			return err
		}
	}
	t.marked = true
	return nil
}

func (t *markedTree) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	if err := errors.Join(t.mark(), t.check()); err != nil {
		return err
	}
	return t.tree.Create(ctx, name, fill)
}

func (t *markedTree) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := t.check(); err != nil {
		return nil, err
	}
	return t.tree.Open(ctx, name)
}

func (t *markedTree) List(ctx context.Context, prefix, after string) iter.Seq2[backup.Object, error] {
	if err := t.check(); err != nil {
		return func(yield func(backup.Object, error) bool) { yield(backup.Object{}, err) }
	}
	return t.tree.List(ctx, prefix, after)
}
