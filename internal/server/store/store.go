package store

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Store is an open store. Its own methods are those that span several parts: opening, recording, checkpoints and copies.
// A part sees only those that its fields name, and never the Store.
type Store struct {
	// These parts share the lock in memtables, so that a record and its head change together.
	memtables   // memtables.go holds the changes since the last checkpoint.
	objectSet   // objects.go caches the heads and fences.
	valueSet    // values.go has the state machine's own values.
	recordSet   // find.go looks records up.
	liveCounter // live.go sums each author's live bytes.

	// These work on what is durable.
	pinSet    // pins.go keeps the segments of the log that hold contents.
	collector // collect.go drops what a retention no longer keeps.
	scrubber  // scrub.go finds damage.
	mender    // mend.go replaces damaged contents.

	splitOff splitOff // splitoff.go drops the contents that the shard has given away.
	merging  merging  // merge.go keeps the tables few.
	purging  purging  // purge.go removes earlier versions of the values.

	changedHeads changedHeads // changed_heads.go shortens the last rounds of a split.

	db       *db
	log      *wal.Pins
	config   Config // This is what it was opened with.
	readOnly bool

	lastImport *sources // This belongs to the replica's goroutine.
	summary    summary  // This is the applied row's. It belongs to whoever writes a checkpoint.
}

// newStore connects the parts of a store, and reads nothing.
func newStore(d *db, c Config, readOnly bool) *Store {
	s := &Store{db: d, log: c.Log, config: c, readOnly: readOnly}
	s.memtables = memtables{active: newMemtable(seed{})}
	s.objectSet = objectSet{memtables: &s.memtables, db: d, objects: newCache(), maxObjects: cmp.Or(c.Objects, defaultObjects)}
	s.valueSet = valueSet{memtables: &s.memtables, db: d, readOnly: readOnly}
	s.recordSet = recordSet{memtables: &s.memtables, db: d, log: c.Log, heads: &s.objectSet, values: &s.valueSet, splitOff: &s.splitOff}
	s.liveCounter = liveCounter{memtables: &s.memtables, heads: &s.objectSet, records: &s.recordSet}
	s.pinSet = pinSet{db: d, log: c.Log, elapsed: c.Elapsed}
	s.collector = collector{db: d, log: c.Log, memory: &s.memtables, values: &s.valueSet, segments: &s.pinSet, elapsed: c.Elapsed}
	s.scrubber = scrubber{db: d, log: c.Log}
	s.mender = mender{db: d, log: c.Log, records: &s.recordSet}
	return s
}

// Open opens a store, or makes an empty one.
func Open(c Config) (*Store, error) {
	d, err := openDB(c)
	if err != nil {
		return nil, err
	}
	s := newStore(d, c, false)
	if err = d.use(s.loadSeed); err == nil {
		err = s.load()
	}
	if err == nil {
		err = d.use(func(p *pebble.DB) error {
			s.loadPurged(p)
			return errors.Join(s.loadAge(p), s.loadPins(p))
		})
	}
	if err == nil {
		err = s.writeSecondValues()
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	if c.Opened != nil {
		c.Opened(c.Dir)
	}
	s.loadObjects()
	return s, nil
}

// load forgets all that is in memory, and starts again from the last checkpoint, with no objects in the cache.
func (s *Store) load() error {
	s.changedHeads.forget()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects, s.active, s.frozen, s.spare, s.live = newCache(), newMemtable(s.seed), nil, nil, nil
	return s.db.use(func(p *pebble.DB) (err error) {
		s.stored, err = readApplied(p)
		s.active.after, s.superseded = s.stored.Index, nil
		if s.summary = readSummary(p); s.stored.Index == 0 {
			s.summary = emptySummary
		}
		return errors.Join(err, s.loadValues(p))
	})
}

// reload starts again after an import has written some rows. If all objects were in memory, it changes only those
// that the rows name, so the last round of a split or a repair doesn't wait for all the others to be read.
func (s *Store) reload(rows []*pb.Transfer_Row) error {
	s.mu.Lock()
	c, before := s.objects, s.stored
	reusable := c.complete && s.frozen == nil && len(s.active.changed) == 0
	s.mu.Unlock()
	if err := s.load(); err != nil {
		return err
	}
	if !reusable || s.Stored().Index < before.Index {
		s.loadObjects()
		return nil
	}
	for _, row := range rows {
		if row.Key[0] == objectRow && (c.count > s.maxObjects || !s.replace(c, row)) {
			return nil // The objects are then read as they are needed.
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects = c
	return nil
}

// Dir is the store's directory.
func (s *Store) Dir() string { return s.db.dir }

// Close drops what no checkpoint has written.
func (s *Store) Close() error { return s.db.close() }

// Record keeps a statement for good, and gives its object the statement's head and fence.
// With a receipt comes the request that it commits, which must not change afterwards.
func (s *Store) Record(st *proof.Statement, request Request) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, err := s.change(st.Object)
	if err != nil {
		return err
	}
	s.active.add(o, s.objects.names.of(o), s.next, st, request)
	if o.follow(st, s.next); st.Kind == proof.Receipt {
		s.replaceHead(&o.Object, st, len(request.Data)+int(request.Saved))
	}
	s.next++
	return nil
}

// follow changes an object as a record does, but for its live bytes.
func (o *Object) follow(st *proof.Statement, at position) {
	o.Head, o.Fence = st.Head, st.Fence
	if st.ID.Compare(o.highestID) > 0 {
		o.highestID = st.ID
	}
	switch st.Kind {
	case proof.Receipt, Missing:
		o.headAt, o.Deleted = at, st.Deletes()
	case proof.State:
		o.Deleted = st.Digest == proof.DeletionDigest
	}
}

// Discard closes a store whose files are about to be deleted, and frees its memory, even if somebody still refers to it.
func (s *Store) Discard() {
	_ = s.Close() // Nothing that the store could still write is wanted.
	_ = s.load()  // This forgets everything, and then fails because the store is closed.
}
