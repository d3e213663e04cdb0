package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A store keeps all of its objects in memory, from the moment that it opens, so applying an entry reads none from the disk.
// Only one with more than its limit keeps just those that have been used lately.
// An object that is not in the cache has not changed since the last checkpoint.

// defaultObjects is the limit, unless the Config has another. So many take about 170 MB.
const defaultObjects = 1 << 20

// objectSet reads and changes objects, through the cache.
type objectSet struct {
	*memtables
	db         *db
	maxObjects int

	objects *cache
	touched uint64 // This keeps the compiler from leaving out what Warm reads.
}

// loadObjects brings all objects into memory, unless they are too many. It gives up after an error too:
// whoever needs a damaged row finds the damage. Readers go on meanwhile, and use the disk.
func (s *objectSet) loadObjects() {
	c := newCache()
	c.complete = true
	err := s.db.use(func(p *pebble.DB) error {
		return scan(p, []byte{objectRow}, []byte{objectRow + 1}, func(key, row []byte) error {
			if c.count == s.maxObjects {
				c.complete = false
				return errStop
			}
			name := string(key[1:])
			o, err := parseObject(name, namedValue(row))
			c.add(name, o)
			return err
		})
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && c.complete {
		s.objects = c
	}
}

// replace puts an object's row in a cache, unless the row is malformed. It locks, since a listing may still be reading that cache.
func (s *objectSet) replace(c *cache, row *pb.Transfer_Row) bool {
	name := string(row.Key[1:])
	object, err := parseObject(name, namedValue(row.Value))
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := c.find(name); o != nil {
		o.Object = object
	} else {
		c.add(name, object)
	}
	return err == nil
}

// evict empties a cache that is over its limit, but for the objects that no checkpoint holds yet. No memtable may be frozen.
func (s *objectSet) evict() {
	old := s.objects
	if old.count <= s.maxObjects {
		return
	}
	s.objects = newCache()
	for i, r := range s.active.changed {
		o := old.at(r)
		kept := s.objects.add(old.names.of(o), o.Object)
		kept.modified, s.active.changed[i] = o.modified, kept.ref
	}
}

// object returns an object's place in the cache. One that doesn't exist gets a place only if create is set.
// The caller holds the lock, which is let go while the disk is read.
func (s *objectSet) object(name string, create bool) (*cached, error) {
	for {
		c := s.objects
		if o := c.find(name); o != nil {
			return o, nil
		}
		o, exists := Object{locator: proof.Locate(name)}, false
		if !c.complete {
			s.mu.Unlock()
			value, err := s.db.getNamed(objectRow, name)
			if exists = value != nil; exists {
				o, err = parseObject(name, value)
			}
			s.mu.Lock()
			if err != nil {
				return nil, err
			}
			if s.objects != c || c.find(name) != nil {
				continue // The object may have changed since its row was read.
			}
		}
		if create || exists && s.objects.count < 2*s.maxObjects { // Reads alone bring no checkpoint to empty the cache.
			return s.objects.add(name, o), nil
		}
		return &cached{Object: o}, nil
	}
}

// Object returns an object. One that was never written has the zero head and fence.
func (s *objectSet) Object(name string) (Object, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, err := s.object(name, false)
	if err != nil {
		return Object{}, err
	}
	return o.Object, nil
}

// InMemory reports whether Object would answer without the disk, as things stand.
func (s *objectSet) InMemory(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.objects.complete || s.objects.find(name) != nil
}

// Warm brings what applying some requests will read into the processor's cache. Done together, the waits for memory overlap.
func (s *objectSet) Warm(requests []Request) {
	// A commit's contents lie between its header and its trailer, and applying doesn't read them.
	const header, trailer, line = 320, 40, 64
	var sum byte
	for _, r := range requests {
		if last := len(r.Data) - 1; last >= 0 {
			for at := 0; at <= min(last, header); at += line {
				sum += r.Data[at]
			}
			sum += r.Data[max(last-trailer, 0)] + r.Data[last]
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.touched += uint64(sum) + s.objects.warm(requests)
}

// change returns an object that the current entry is about to change.
func (s *objectSet) change(name string) (*cached, error) {
	o, err := s.object(name, true)
	if err != nil {
		return nil, err
	}
	if o.modified <= s.active.after {
		s.active.changed = append(s.active.changed, o.ref)
	}
	o.modified = s.next.index()
	return o, nil
}

// Cached is Object without the disk. It fails if only the disk can say.
func (s *objectSet) Cached(name string) (_ Object, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := s.objects.find(name); o != nil {
		return o.Object, true
	}
	return Object{}, s.objects.complete
}
