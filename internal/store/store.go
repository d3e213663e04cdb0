package store

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// maxCached is the number of objects above which a checkpoint empties the cache.
const maxCached = 1 << 20

// Store is an open store.
type Store struct {
	db        *db
	bulk      int
	log       *wal.Pins
	seed      seed
	elapsed   func() time.Duration
	ageAtZero time.Duration // the store's age when elapsed was 0

	// These belong to whoever writes a checkpoint:
	pins     []pin // oldest first
	released []pin // by a sweep, while a snapshot may still need them

	mu      sync.Mutex
	stored  Point    // the last entry that is durable in Pebble
	next    position // of the next record
	objects map[string]*cached
	touched uint64 // keeps the compiler from leaving out what Warm reads
	active  *table
	frozen  *table // being written by a checkpoint, or nil
	spare   *table // an empty one to reuse, or nil
	collection
}

// cached is an object in memory. One that a table refers to is never evicted.
type cached struct {
	Object
	name     string
	locator  uint64
	modified uint64
}

// Open opens a store, or makes an empty one.
func Open(c Config) (*Store, error) {
	d, err := openDB(c)
	if err != nil {
		return nil, err
	}
	s := &Store{db: d, log: c.Log, bulk: c.Bulk, elapsed: c.Elapsed}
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
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return s, nil
}

// load forgets all that is in memory.
func (s *Store) load() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects, s.active, s.frozen, s.spare = map[string]*cached{}, newTable(s.seed), nil, nil
	return s.db.use(func(p *pebble.DB) (err error) {
		s.stored, err = readApplied(p)
		return errors.Join(err, s.loadCollection(p))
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
}

// object returns an object's place in the cache. One that doesn't exist gets a place only if create is set.
func (s *Store) object(name string, create bool) (*cached, error) {
	if o := s.objects[name]; o != nil {
		return o, nil
	}
	value, err := s.db.getNamed(objectRow, name)
	if err != nil {
		return nil, err
	}
	o := &cached{name: strings.Clone(name), locator: proof.Locate(name)}
	if value != nil {
		if o.Object, err = parseObject(value); err != nil {
			return nil, err
		}
	}
	if create || value != nil && len(s.objects) < 2*maxCached { // reads alone bring no checkpoint to empty it
		s.objects[o.name] = o
	}
	return o, nil
}

// Object returns an object. One that was never written is the zero Object.
func (s *Store) Object(name string) (Object, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, err := s.object(name, false)
	if err != nil {
		return Object{}, err
	}
	return o.Object, nil
}

// Warm brings the objects that are in memory into the processor's cache.
func (s *Store) Warm(names [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		if o := s.objects[string(name)]; o != nil {
			s.touched += uint64(o.Head.Version) + o.Fence.Nonce + o.modified
		}
	}
}

// change returns an object that the current entry is about to change.
func (s *Store) change(name string) (*cached, error) {
	o, err := s.object(name, true)
	if err != nil {
		return nil, err
	}
	if o.modified <= s.active.after {
		s.active.changed = append(s.active.changed, o)
	}
	o.modified = s.next.index()
	return o, nil
}

// SetFence moves an object's fence.
func (s *Store) SetFence(name string, fence proof.Writer) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, err := s.change(name)
	if err == nil {
		o.Fence = fence
	}
	return err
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
	o.Head, o.Fence = st.Head, st.Fence
	if st.ID.Compare(o.highestID) > 0 {
		o.highestID = st.ID
	}
	s.active.add(o, s.next, st, request)
	if st.Kind == proof.Receipt {
		o.headAt = s.next
	}
	s.next++
	return nil
}

// Value returns what SetValue last stored under a name, or nil.
func (s *Store) Value(name string) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tables() {
		if v, ok := t.values[name]; ok {
			return v.data, nil
		}
	}
	return s.db.getNamed(valueRow, name)
}

// SetValue stores a small value of the state machine's own, which must not change afterwards.
func (s *Store) SetValue(name string, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active.values[name] = value{s.next.index(), data}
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
	_ = s.Close() // nothing that it could still write is wanted
	_ = s.load()  // which fails once it has forgotten everything
}
