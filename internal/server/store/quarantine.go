package store

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A damaged store moves to a directory beside its own, whose name has quarantineSuffix. If its replacement is
// damaged too, that gets the same name and a number. Either may be the last copy of something, so only
// DropQuarantined deletes them, or Delete once other copies have been found whole.

const quarantineSuffix = ".damaged"

// unreadableSuffix takes its place once a store has been replaced, if that is kept for what it may still hold.
const unreadableSuffix = ".unreadable"

// replacedSuffix takes its place if the store may hold rows that were split off, which its replacement lacks.
// The node deletes such a store once the other shards have been checked.
const replacedSuffix = ".replaced"

// quarantineNumber is what may follow any of these. A directory with any other name is an operator's.
var quarantineNumber = regexp.MustCompile(`^(-[0-9]+)?$`)

func (c Config) quarantined() string { return c.Dir + quarantineSuffix }

// Stem returns the name that a store had before it was quarantined. Any other name stays as it is.
func Stem(name string) string {
	if stem, suffix, _ := strings.Cut(name, quarantineSuffix); quarantineNumber.MatchString(suffix) {
		return stem
	}
	return name
}

// UnreadableStem returns the name that a damaged store had before it was replaced and kept, if it was.
func UnreadableStem(name string) (stem string, ok bool) {
	if stem, ok = ReplacedStem(name); ok {
		return stem, true
	}
	return stemBefore(name, unreadableSuffix)
}

// ReplacedStem is UnreadableStem for a store that is kept only for the shards that were split off.
func ReplacedStem(name string) (stem string, ok bool) { return stemBefore(name, replacedSuffix) }

func stemBefore(name, suffix string) (stem string, ok bool) {
	stem, number, found := strings.Cut(name, suffix)
	return stem, found && quarantineNumber.MatchString(number)
}

// Quarantined returns the places of the stores that have been quarantined. The first is the one that Reinstate takes.
func Quarantined(c Config) (quarantined []Config, err error) {
	parent := c.FS.PathDir(c.Dir)
	names, err := c.FS.List(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if suffix, ok := strings.CutPrefix(name, c.FS.PathBase(c.quarantined())); ok && quarantineNumber.MatchString(suffix) {
			damaged := c
			damaged.Dir = c.FS.PathJoin(parent, name)
			quarantined = append(quarantined, damaged)
		}
	}
	return quarantined, err
}

// Quarantine moves a closed, damaged store out of the way, so that Open makes an empty one.
// All segments stay, since it may point into any.
func Quarantine(c Config) error {
	c.Log.PinAll()
	return moveToNew(c, c.FS.PathBase(c.quarantined()))
}

// moveToNew renames a store within its parent directory. If the name is taken, it adds a number.
func moveToNew(c Config, name string) error {
	parent := c.FS.PathDir(c.Dir)
	taken, err := c.FS.List(parent)
	if err != nil {
		return err
	}
	to := name
	for n := 2; slices.Contains(taken, to); n++ {
		to = fmt.Sprint(name, "-", n)
	}
	return move(c, c.Dir, c.FS.PathJoin(parent, to))
}

// Reinstate undoes the first Quarantine. The store in its place must be closed, and hold no entry.
func Reinstate(c Config) error {
	quarantined, err := Quarantined(c)
	if err != nil || len(quarantined) == 0 {
		return err
	}
	if err := c.FS.RemoveAll(c.Dir); err != nil {
		return err
	}
	return move(c, quarantined[0].Dir, c.Dir)
}

func move(c Config, from, to string) error {
	if err := c.FS.Rename(from, to); err != nil {
		return err
	}
	return syncDir(c.FS, c.FS.PathDir(c.Dir))
}

func syncDir(files vfs.FS, path string) error {
	dir, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// wantedFile, in a store that is quarantined, says that it may hold contents which its replacement lacks.
const wantedFile = "WANTED"

// KeepQuarantined marks one of the Quarantined, so that only an operator deletes it. It stays in its place until it has been replaced.
func KeepQuarantined(damaged Config) error {
	f, err := damaged.FS.Create(damaged.FS.PathJoin(damaged.Dir, wantedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), syncDir(damaged.FS, damaged.Dir))
}

// IsKept reports whether one of the Quarantined may have that mark.
func IsKept(damaged Config) bool {
	_, err := damaged.FS.Stat(damaged.FS.PathJoin(damaged.Dir, wantedFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// dropOrKeep deletes one of the Quarantined, or renames it if it is marked or its shard has been split.
// A file with a damaged inode can't be deleted, so that is renamed too.
func dropOrKeep(damaged Config, split bool) error {
	suffix := unreadableSuffix
	switch _, err := damaged.FS.Stat(damaged.FS.PathJoin(damaged.Dir, wantedFile)); {
	case errors.Is(err, fs.ErrNotExist) && split:
		suffix = replacedSuffix
	case errors.Is(err, fs.ErrNotExist):
		if err := damaged.FS.RemoveAll(damaged.Dir); !host.Damaged(err) {
			return err
		}
	case err != nil:
		return err
	}
	stem, _, _ := strings.Cut(damaged.FS.PathBase(damaged.Dir), quarantineSuffix)
	return moveToNew(damaged, stem+suffix)
}

// DropQuarantined deletes the stores that this one has replaced, if any, and lets go of all segments but its own.
// One that was put back has replaced nothing, since it is damaged itself. No checkpoint may be under way.
func (s *Store) DropQuarantined(c Config) error {
	quarantined, err := Quarantined(c)
	if len(quarantined) > 0 && quarantined[0].Dir != c.quarantined() {
		return err
	}
	split := len(quarantined) > 0 && s.mayBeSplit(c.Shard)
	for _, damaged := range quarantined {
		err = errors.Join(err, dropOrKeep(damaged, split))
	}
	if split {
		c.KeepReplaced()
	}
	if err == nil && len(quarantined) > 0 { // Otherwise a loss of power could bring one back without its segments.
		err = syncDir(c.FS, c.FS.PathDir(c.Dir))
	}
	if err != nil {
		return err
	}
	c.Log.UnpinAllBut(func(segment wal.SegmentID) bool {
		_, pinned := s.find(segment)
		return pinned || slices.ContainsFunc(s.released, func(p pin) bool { return p.segment == segment })
	})
	return nil
}

// HasUnlisted reports whether the store has tables that its manifest does not list (pebblefs/unlisted.go).
func (s *Store) HasUnlisted() bool { return s.db.sparing.HasUnlisted() }

// KeepsUnlisted reports whether its directory has any that only an operator deletes.
func (s *Store) KeepsUnlisted() bool {
	names, _ := s.db.sparing.List(s.db.dir) // A purge lists it too, and fails if it can't.
	return slices.ContainsFunc(names, pebblefs.IsKept)
}

// KeepUnlisted keeps them until an operator deletes them.
func (s *Store) KeepUnlisted() error {
	if err := s.db.sparing.KeepUnlisted(s.db.dir); err != nil {
		return err
	}
	return syncDir(s.db.sparing, s.db.dir)
}

// DropUnlisted deletes those that are not kept.
func (s *Store) DropUnlisted() { s.db.sparing.DropUnlisted() }
