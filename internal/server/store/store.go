package store

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Store is an open store.
type Store struct {
	finished atomic.Uint64 // See Finish.

	db         *db
	config     Config // This is what it was opened with.
	readOnly   bool
	bulk       int
	maxObjects int
	log        *wal.Pins
	seed       seed
	elapsed    func() time.Duration
	ageAtZero  time.Duration // This was the store's age when elapsed returned 0.

	complete    atomic.Bool  // See fences.go.
	largestLive atomic.Int64 // This is live.largest, for those without the lock.

	lastImport *sources // This belongs to the replica's goroutine.

	// These belong to whoever writes a checkpoint:
	summary  summary // This is the applied row's.
	pins     []pin   // The oldest is first.
	released []pin   // A sweep has released these, but a snapshot may still need them.

	mu       sync.Mutex
	stored   Point    // This is the last entry that is durable in Pebble.
	next     position // This is the position of the next record.
	objects  *cache
	searched searched
	live     *liveSums // This is nil until CountLive is called.
	touched  uint64    // This keeps the compiler from leaving out what Warm reads.
	active   *table
	frozen   *table // A checkpoint is writing this table, unless it is nil.
	spare    *table // This is an empty table to reuse, or nil.
	// valuesSetBy is an entry after which no value has been set.
	valuesSetBy uint64
	collection
}

// Open opens a store, or makes an empty one.
func Open(c Config) (*Store, error) {
	d, err := openDB(c)
	if err != nil {
		return nil, err
	}
	s := &Store{db: d, config: c, log: c.Log, bulk: c.Bulk, maxObjects: cmp.Or(c.Objects, defaultObjects), elapsed: c.Elapsed}
	if err = d.use(s.loadSeed); err == nil {
		err = s.load()
	}
	if err == nil {
		err = d.use(func(p *pebble.DB) error {
			age, err := get(p, []byte{ageRow})
			s.ageAtZero = time.Duration(wal.NewCursor(age).Number()) - s.elapsed()
			return errors.Join(err, s.loadPins(p))
		})
	}
	if err == nil {
		err = s.writeSecondValues()
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	s.loadObjects()
	return s, nil
}

// load forgets all that is in memory, and starts again from the last checkpoint, with no objects in the cache.
func (s *Store) load() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects, s.active, s.frozen, s.spare, s.live = newCache(), newTable(s.seed), nil, nil, nil
	return s.db.use(func(p *pebble.DB) (err error) {
		s.stored, err = readApplied(p)
		s.active.after = s.stored.Index
		s.valuesSetBy = s.stored.Index
		if s.summary = readSummary(p); s.stored.Index == 0 {
			s.summary = emptySummary
		}
		restated, unread := get(p, namedKey(valueRow, restatedName))
		s.complete.Store(isComplete(namedValue(restated)))
		return errors.Join(err, unread, s.loadCollection(p))
	})
}

// Close drops what no checkpoint has written.
func (s *Store) Close() error { return s.db.close() }

// Stored is the last entry that the store holds durably.
func (s *Store) Stored() Point {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored
}

// Begin says which entry makes the changes that follow.
func (s *Store) Begin(entry Point) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active.through, s.next = entry, firstOf(entry.Index)
	s.finished.Store(0)
}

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

// tables returns those in memory, newest first.
func (s *Store) tables() []*table {
	if s.frozen == nil {
		return []*table{s.active}
	}
	return []*table{s.active, s.frozen}
}

// Discard closes a store whose files are about to be deleted, and frees its memory, even if somebody still refers to it.
func (s *Store) Discard() {
	_ = s.Close() // Nothing that the store could still write is wanted.
	_ = s.load()  // This forgets everything, and then fails because the store is closed.
}

// Term is that of the entry which Begin last named. It is for the goroutine that applies that entry.
func (s *Store) Term() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active.through.Term
}
