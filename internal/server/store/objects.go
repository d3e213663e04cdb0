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

// loadObjects brings all objects into memory, unless they are too many. It gives up after an error too:
// whoever needs a damaged row finds the damage. Readers go on meanwhile, and use the disk.
func (s *Store) loadObjects() {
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

// replace puts an object's row in a cache, unless the row is malformed. It locks, since a listing may still be reading that cache.
func (s *Store) replace(c *cache, row *pb.Transfer_Row) bool {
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

// evict empties a cache that is over its limit, but for the objects that no checkpoint holds yet. No table may be frozen.
func (s *Store) evict() {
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
func (s *Store) object(name string, create bool) (*cached, error) {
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
func (s *Store) Object(name string) (Object, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o, err := s.object(name, false)
	if err != nil {
		return Object{}, err
	}
	return o.Object, nil
}

// InMemory reports whether Object would answer without the disk, as things stand.
func (s *Store) InMemory(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.objects.complete || s.objects.find(name) != nil
}

// Warm brings what applying some requests will read into the processor's cache. Done together, the waits for memory overlap.
func (s *Store) Warm(requests []Request) {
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
func (s *Store) change(name string) (*cached, error) {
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
func (s *Store) Cached(name string) (_ Object, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := s.objects.find(name); o != nil {
		return o.Object, true
	}
	return Object{}, s.objects.complete
}
