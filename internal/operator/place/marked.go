package place

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A path leads to another directory while its disk is not mounted, and what is written there is hidden by the next mount.
// So an archiver leaves a mark in its directory, records that in its state directory, and from then on requires the mark.
// Each run leaves a new one, so the directory from which an archive was moved or copied never passes for it again.

// marksDir has an empty file for each mark, with a random name. The old ones stay, since other archivers may require them.
const marksDir = ".ledgerlock-marks"

// markedTree is a tree that fails every call while it lacks its mark.
type markedTree struct {
	tree
	stateDir, record string

	mu sync.Mutex
	// required is the mark's name. It is empty while any directory will do.
	required string
	// made is the file of the mark that this run has made, or nil.
	made fs.FileInfo
}

// OpenArchive is Open for an archiver. If anew is set, it takes a directory that lacks the mark.
func OpenArchive(where string, findStateDir func() (string, error), anew bool) (blob.Store, error) {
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
	recorded, err := os.ReadFile(filepath.Join(stateDir, t.record))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !anew {
		t.required = string(recorded)
	}
	return t, nil
}

// check fails if the mark has been made, and is not there.
func (t *markedTree) check() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, err := os.Stat(filepath.Join(t.path(marksDir), t.required)); t.required != "" && err != nil {
		// The cause is not wrapped, since callers would take it for a missing object.
		return fmt.Errorf("%s is not the directory that has this archiver's archive: mount its disk, or start a new one there with --new-base (%s)", t, err.Error())
	}
	return nil
}

// mark makes the mark and then its record, unless it has. It makes another in a copy that has taken the directory's place.
func (t *markedTree) mark() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now, err := os.Stat(filepath.Join(t.path(marksDir), t.required)); t.made != nil && (err != nil || os.SameFile(now, t.made)) {
		return err
	}
	name := rand.Text()
	if err := writeDurably(t.path(marksDir), name, ""); err != nil {
		return err
	}
	if err := writeDurably(t.stateDir, t.record, name); err != nil {
		return err
	}
	made, err := os.Stat(filepath.Join(t.path(marksDir), name))
	t.required, t.made = name, made
	return err
}

func writeDurably(path, name, text string) error {
	dir, err := host.OpenDir(path)
	if err != nil {
		return err
	}
	return host.WriteFile(dir, name, []byte(text))
}

func (t *markedTree) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	if err := t.check(); err != nil {
		return err
	}
	if err := t.mark(); err != nil {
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

func (t *markedTree) List(ctx context.Context, prefix, after string) iter.Seq2[blob.Object, error] {
	if err := t.check(); err != nil {
		return func(yield func(blob.Object, error) bool) { yield(blob.Object{}, err) }
	}
	return t.tree.List(ctx, prefix, after)
}
