package pebblefs

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When Pebble opens a store, it deletes the tables that the manifest does not list. After a crash those are waste.
// But a manifest that has lost its end looks just the same, and then they may be the last copy of something.
// So they stay, with the manifests, until the replica knows that it needs nothing from them.

// keptPrefix starts the names of those that only an operator deletes.
const keptPrefix = "unlisted-"

// IsKept reports whether a file is one of those.
func IsKept(name string) bool { return strings.HasPrefix(name, keptPrefix) }

// Sparing puts off the deletion of some files of one directory.
type Sparing struct {
	vfs.FS
	mu     sync.Mutex
	held   map[string]bool // These are names.
	spared []string        // These are the paths of those that Pebble has asked to delete.
}

// HoldAll returns one that holds every table and manifest, since it does not know yet which are in use.
func HoldAll(files vfs.FS, names []string) *Sparing {
	s := &Sparing{FS: files, held: map[string]bool{}}
	for _, name := range names {
		if IsTable(name) || strings.HasPrefix(name, manifestPrefix) {
			s.held[name] = true
		}
	}
	return s
}

func (s *Sparing) Remove(path string) error {
	s.mu.Lock()
	held := s.held[s.PathBase(path)]
	if held {
		s.spared = append(s.spared, path)
	}
	s.mu.Unlock()
	if held {
		return nil
	}
	return s.FS.Remove(path)
}

// ReleaseListed lets go of the tables that are in use. If Pebble can't list them, as when one is missing, all stay held.
func (s *Sparing) ReleaseListed(p *pebble.DB) {
	levels, _ := p.SSTables()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, table := range slices.Concat(levels...) {
		delete(s.held, table.BackingSSTNum.String()+".sst")
	}
}

// unlisted returns the names of the files that are held, if there is a table among them.
func (s *Sparing) unlisted() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if names := slices.Sorted(maps.Keys(s.held)); slices.ContainsFunc(names, IsTable) {
		return names
	}
	return nil
}

// HasUnlisted reports whether the store has tables that it does not read.
func (s *Sparing) HasUnlisted() bool { return s.unlisted() != nil }

// KeepUnlisted gives them, and the manifests, second names that DropUnlisted leaves alone.
// The caller syncs the directory.
func (s *Sparing) KeepUnlisted(dir string) error {
	for _, name := range s.unlisted() {
		err := s.Link(s.PathJoin(dir, name), s.PathJoin(dir, keptPrefix+name))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

// DropUnlisted deletes them. What it fails to delete is found again at the next open.
func (s *Sparing) DropUnlisted() {
	s.mu.Lock()
	spared := s.spared
	s.held, s.spared = nil, nil
	s.mu.Unlock()
	for _, path := range spared {
		_ = s.FS.Remove(path)
	}
}
