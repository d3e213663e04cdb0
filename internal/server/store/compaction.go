package store

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
)

// Pebble has no limit on the speed of a compaction, so a compaction rests as it writes its tables.

const (
	// compactionStep is the number of bytes that a compaction writes between two rests.
	compactionStep = 512 << 10
	// maxSublevels is where compactions stop resting, since each look-up reads a table of every sublevel.
	maxSublevels = 16
	// maxUncompacted is the most sublevels with which a store goes on that can't be compacted. Each checkpoint adds one or two.
	maxUncompacted = 128
)

// compactions paces those of one store.
type compactions struct {
	rest    func(busy time.Duration)
	elapsed func() time.Duration
	awaited atomic.Int32 // This many callers wait for one to end.
	behind  atomic.Bool
}

// await runs something that waits for compactions. They don't rest meanwhile.
func (c *compactions) await(f func() error) error {
	c.awaited.Add(1)
	defer c.awaited.Add(-1)
	return f()
}

// compact gives back the space of the rows that were dropped between two keys.
// It gives up once a flush or a compaction has failed, since Pebble may retry that one for ever, ahead of this one.
// It returns pebblefs.ErrPutOff if the disk has no room for it now.
func (d *db) compact(p *pebble.DB, from, to []byte) error { return d.compactRange(p, from, to, true) }

// compactAsOne is like compact, but has all tables of the range in one compaction, even those that don't overlap.
func (d *db) compactAsOne(p *pebble.DB, from, to []byte) error {
	return d.compactRange(p, from, to, false)
}

func (d *db) compactRange(p *pebble.DB, from, to []byte, inParts bool) error {
	err := d.compactions.await(func() error { return p.Compact(d.sound, from, to, inParts) })
	if errors.Is(err, context.Canceled) {
		return d.pastFailure()
	}
	return err
}

// review finds whether compactions have fallen behind, or the disk needs the space that they free.
func (c *compactions) review(m *pebble.Metrics, advice Advice) {
	c.behind.Store(advice.Urgent || m.Levels[0].Sublevels > maxSublevels)
}

// CannotCompact reports whether Pebble's own work has met damage. It would try that again for ever, and no checkpoint succeeds
// until the store has been opened again as Uncompacted.
func (s *Store) CannotCompact() bool {
	return errors.Is(s.db.pastFailure(), ErrCorrupt) && !s.config.Uncompacted
}

// checkUncompacted fails once the tables of such a store have piled up.
func (s *Store) checkUncompacted(p *pebble.DB) error {
	if s.config.Uncompacted && p.Metrics().Levels[0].Sublevels >= maxUncompacted {
		return corrupt("it can't be compacted, and has too many tables")
	}
	return nil
}

type pacedFS struct {
	vfs.FS
	compactions *compactions
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || category != pebblefs.CompactionCategory || fs.compactions.rest == nil {
		return f, err
	}
	return &pacedFile{File: f, compactions: fs.compactions, began: fs.compactions.elapsed()}, nil
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	compactions *compactions
	began       time.Duration // This is when the current step began.
	written     int
}

func (f *pacedFile) Write(b []byte) (int, error) {
	if c := f.compactions; f.written >= compactionStep {
		if c.awaited.Load() == 0 && !c.behind.Load() {
			c.rest(c.elapsed() - f.began)
		}
		f.began, f.written = c.elapsed(), 0
	}
	f.written += len(b)
	return f.File.Write(b)
}
