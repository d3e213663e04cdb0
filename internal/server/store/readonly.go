package store

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenReadOnly opens a store for snapshots, scrubs and Contents only. It writes nothing and pins nothing, so it works on
// a read-only disk. It also reads as little as it can, so it opens many a store that Open finds damaged.
func OpenReadOnly(c Config) (*Store, error) {
	tune := c.Tune
	c.FS, c.Tune = lockIfAble{mendedFS{c.FS}}, func(o *pebble.Options) {
		if tune != nil {
			tune(o)
		}
		o.ReadOnly, o.DisableConsistencyCheck, o.DisableAutomaticCompactions = true, true, true
	}
	d, err := openDB(c)
	if err != nil {
		return nil, err
	}
	s := &Store{db: d, log: c.Log, objects: newCache(), active: newTable(seed{})}
	err = d.use(func(p *pebble.DB) (err error) {
		if err = checkSequenceReadOnly(p); err == nil {
			s.stored, err = readApplied(p)
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return s, nil
}

// checkSequenceReadOnly is checkSequence without a write, and without a look at any table's file.
// A reader would otherwise see only the rows whose numbers a compaction has cleared, which are of no one time.
func checkSequenceReadOnly(p *pebble.DB) error {
	const firstSequence = 10 // This is Pebble's first sequence number.
	snapshot := p.NewSnapshot()
	defer snapshot.Close()
	if m := p.Metrics(); m.Snapshots.EarliestSeqNum <= firstSequence && m.Total().TablesCount > 0 {
		return corrupt("its manifest is cut short")
	}
	return nil
}

// lockIfAble lets Pebble do without its lock file, which it must write to. The node has locked the whole data directory.
type lockIfAble struct{ vfs.FS }

func (fs lockIfAble) Lock(name string) (io.Closer, error) {
	if lock, err := fs.FS.Lock(name); err == nil {
		return lock, nil
	}
	return io.NopCloser(nil), nil
}
