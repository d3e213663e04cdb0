// Package memstore is a store of objects in memory, for tests.
package memstore

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
)

// New returns an empty store that never waits or fails, and so can be used in the simulator.
func New() backup.Store { return new(memory) }

type memory struct{ objects sync.Map }

func (*memory) String() string { return "memory" }

func (m *memory) Create(_ context.Context, name string, fill func(io.Writer) error) error {
	var data bytes.Buffer
	if err := fill(&data); err != nil {
		return err
	}
	if _, taken := m.objects.LoadOrStore(name, data.Bytes()); taken {
		return &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist}
	}
	return nil
}

func (m *memory) Open(_ context.Context, name string) (io.ReadCloser, error) {
	data, found := m.objects.Load(name)
	if !found {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return io.NopCloser(bytes.NewReader(data.([]byte))), nil
}

func (*memory) MayBeDeleted(string) bool { return false }

func (m *memory) Delete(_ context.Context, name string) error {
	m.objects.Delete(name)
	return nil
}

func (m *memory) List(_ context.Context, prefix, after string) iter.Seq2[backup.Object, error] {
	return func(yield func(backup.Object, error) bool) {
		var found []backup.Object
		for key, data := range m.objects.Range {
			if name := key.(string); strings.HasPrefix(name, prefix) && name > after {
				found = append(found, backup.Object{Name: name, Size: int64(len(data.([]byte)))})
			}
		}
		slices.SortFunc(found, func(a, b backup.Object) int { return strings.Compare(a.Name, b.Name) })
		for _, object := range found {
			if !yield(object, nil) {
				return
			}
		}
	}
}
