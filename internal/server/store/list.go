package store

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Named is an object with its name.
type Named struct {
	Name string
	Object
}

// shortPage is the length from which a page gets all its room at once. Growing by steps would make five times the garbage.
const shortPage = 64

// List returns the first objects, by name, that have a prefix and are above a name. It has fewer than limit
// only if there are no more. Each is at least as new as it was at the call. It leaves out the openers.
func (s *objectSet) List(prefix, after string, limit int) ([]Named, error) {
	if proof.IsOpener(prefix) {
		return nil, nil
	}
	return s.list(prefix, after, endOfObjects(prefix), limit)
}

// endOfObjects is above the name of every object with a prefix, and below those of the openers, which alone have the byte 0xff.
func endOfObjects(prefix string) string { return prefix + "\xff" }

// endOfOpeners is above every name. An opener's has at most two such bytes in a row.
const endOfOpeners = "\xff\xff\xff"

// list is List for the names before an end.
func (s *objectSet) list(prefix, after, end string, limit int) ([]Named, error) {
	// Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
	changed := s.listChanged(prefix, after, end, limit)
	stored, err := s.listStored(prefix, after, end, limit)
	if len(changed) == 0 {
		return stored, err
	}
	merged := make([]Named, 0, min(limit, len(changed)+len(stored)))
	for len(merged) < limit && len(changed)+len(stored) > 0 {
		if len(changed) == 0 || len(stored) > 0 && stored[0].Name < changed[0].Name {
			merged, stored = append(merged, stored[0]), stored[1:]
			continue
		}
		if len(stored) > 0 && stored[0].Name == changed[0].Name {
			stored = stored[1:]
		}
		merged, changed = append(merged, changed[0]), changed[1:]
	}
	return merged, err
}

// listChanged is List for the objects that have changed since the last checkpoint.
// It searches them without the lock, which every commit needs.
func (s *objectSet) listChanged(prefix, after, end string, limit int) []Named {
	var all []ref
	s.mu.Lock()
	for _, t := range s.tables() {
		all = append(all, t.changed...)
	}
	// An object keeps its place and its name, and stays as it is once its cache has been replaced.
	objects := &cache{pages: s.objects.pages, names: slices.Clone(s.objects.names)}
	s.mu.Unlock()

	var first []head
	bound := end // Once the page is full, no name from this one on can be in it.
	trim := func() {
		sortHeads(first)
		if first = slices.Compact(first); len(first) > limit {
			first, bound = first[:limit], first[limit].name
		}
	}
	for _, r := range all {
		o := objects.at(r)
		if name := objects.names.of(o); name > after && name < bound && strings.HasPrefix(name, prefix) {
			if first = append(first, head{name, o}); len(first) > 2*limit {
				trim()
			}
		}
	}
	trim()

	page := make([]Named, len(first))
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, o := range first {
		page[i] = Named{o.name, o.state.Object}
	}
	return page
}

func (s *objectSet) listStored(prefix, after, end string, limit int) (page []Named, err error) {
	start := max(prefix, after+"\x00")
	if start >= end {
		return nil, nil
	}
	err = s.db.use(func(p *pebble.DB) error {
		return scan(p, namedKey(objectRow, start), namedKey(objectRow, end), func(key, row []byte) error {
			if len(page) == limit {
				return errStop
			}
			if len(page) == shortPage {
				page = slices.Grow(page, limit-len(page))
			}
			name := string(key[1:])
			o, err := parseObject(name, namedValue(row))
			page = append(page, Named{name, o})
			return err
		})
	})
	return page, err
}

// eachObject visits every object once, as far as the rows can be read. It is for the replica's goroutine. Visit must not use the store.
func (s *objectSet) eachObject(visit func(*Object)) {
	s.mu.Lock()
	c, inMemory := s.objects, ref(s.objects.count)
	for r := range inMemory {
		visit(&c.at(r + 1).Object)
	}
	s.mu.Unlock()
	if c.complete {
		return
	}
	visited := func(name string) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		o := c.find(name)
		return o != nil && o.ref <= inMemory
	}
	for after := ""; ; {
		const page = 4096
		rows, err := s.listStored("", after, endOfObjects(""), page)
		for i := range rows {
			if !visited(rows[i].Name) {
				visit(&rows[i].Object)
			}
		}
		if err != nil || len(rows) < page {
			return
		}
		after = rows[page-1].Name
	}
}
