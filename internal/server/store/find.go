package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Found is a record. Its Kind is zero if there is none.
type Found struct {
	proof.Statement
	// First is a receipt's version, or the first of those that are Missing.
	First    proof.Version
	position position
	previous position // For a receipt, this is the position of the one before it, or 0.
	request  []byte   // This is set if the request is in memory.
	dropped  bool     // The request is known to have been dropped.
}

// recordSet finds records and their requests, in the memtables or in Pebble.
type recordSet struct {
	*memtables
	db       *db
	log      *wal.Pins
	splitOff *splitOff
	heads    interface {
		object(name string, create bool) (*cached, error)
	}
	values interface {
		horizon() position
		lockedRetention() Retention
	}

	seed     seed
	searched searched
}

// ByID returns the newest record of an ID.
func (s *recordSet) ByID(object string, id proof.ID) (Found, error) {
	s.mu.Lock()
	o, err := s.heads.object(object, false)
	if err != nil || !o.MayHave(id) {
		s.mu.Unlock()
		return Found{}, err
	}
	slot, fingerprint := s.seed.slotOf(id, o.locator)
	var candidates []position
	for _, t := range s.tables() {
		candidates = appendMatches(candidates, t.list(slot), fingerprint)
	}
	if o.headAt != 0 && id.Compare(s.values.lockedRetention().Floor) < 0 {
		candidates = append(candidates, o.headAt) // The head's receipt stays, though the index may no longer lead to it.
	}
	end := firstOf(s.stored.Index + 1)
	key, known := s.searchFor(object, id, 0)
	s.mu.Unlock()

	wanted := func(f *Found) bool { return f.ID == id && f.Object == object }
	if found, err := s.newest(candidates, wanted); err != nil || found.Kind != 0 {
		return found, err
	} else if known != nil {
		return *known, nil
	}
	candidates = nil
	err = s.scanBefore(slot.prefix(), end, func(_, row []byte) { candidates = appendMatches(candidates, row, fingerprint) })
	if err != nil {
		return Found{}, err
	}
	found, err := s.newest(slices.DeleteFunc(candidates, func(at position) bool { return at >= end }), wanted)
	if err == nil {
		s.remember(key, found)
	}
	return found, err
}

// ByVersion returns the receipt of a version, or none if that is above the head, or has been dropped. Its kind may be Missing.
func (s *recordSet) ByVersion(object string, version proof.Version) (Found, error) {
	if version == 0 {
		return Found{}, nil
	}
	s.mu.Lock()
	key, known := s.searchFor(object, proof.ID{}, version)
	s.mu.Unlock()
	if known != nil {
		return *known, nil
	}
	receipts, err := s.Receipts(object, version, version)
	if len(receipts) == 0 {
		return Found{}, err
	}
	if receipts[0].position.index() <= key.stored {
		s.remember(key, receipts[0])
	}
	return receipts[0], err
}

// Receipts returns those of an object's versions from first to last that exist and are kept, oldest first.
// One record of the kind Missing stands for several, which may reach beyond that range.
// What is kept depends on the horizon, and not on how far this store has come with collecting.
func (s *recordSet) Receipts(object string, first, last proof.Version) ([]Found, error) {
	if first = max(first, 1); first > last {
		return nil, nil
	}
	newest, err := s.receiptAtOrAfter(object, first, last)
	if err != nil || newest.Head.Version < first {
		return nil, err
	}
	chain, err := s.walkBack(newest, first)
	horizon, version := s.values.horizon(), newest.Head.Version // The horizon is read after the chain, since it may move meanwhile.
	for i := range chain {
		receipt := &chain[i]
		if !receipt.isLink() || receipt.Object != object || receipt.Head.Version != version {
			break
		}
		if receipt.Kind == Missing {
			receipt.withinHorizon(horizon)
		}
		if version = receipt.First - 1; version < first || receipt.position < horizon {
			chain = slices.DeleteFunc(chain[:i+1], func(r Found) bool { return r.First > last })
			slices.Reverse(chain)
			return chain, nil
		}
	}
	return nil, cmp.Or(err, corrupt("a chain of receipts is broken"))
}

// walkBack follows the links from a record back to a version, or as far as they lead. With an error come the records before it.
func (s *recordSet) walkBack(newest Found, first proof.Version) ([]Found, error) {
	chain := append(make([]Found, 0, min(newest.Head.Version-first+1, 1<<12)), newest)
	follow := func(from position, read func(position) (Found, error)) error {
		for last := &chain[len(chain)-1]; last.isLink() && last.First > first && from <= last.previous && last.previous < last.position; last = &chain[len(chain)-1] {
			found, err := read(last.previous)
			if err != nil {
				return err
			}
			chain = append(chain, found)
		}
		return nil
	}
	err := follow(firstOf(s.Stored().Index+1), s.read)
	if err == nil && chain[len(chain)-1].First > first {
		err = s.db.lookUp(func(p *pebble.DB) error {
			rows := nearbyRows{db: p, kind: recordsRow}
			defer rows.close()
			return follow(1, func(at position) (Found, error) {
				row, err := rows.get(at.chunk())
				if row == nil {
					return Found{}, atRecord(at, err)
				}
				return recordIn(row, at)
			})
		})
	}
	return chain, err
}

// recordIn returns the record at a position of a row.
func recordIn(row []byte, at position) (Found, error) {
	in := wal.NewCursor(row)
	for range at - at.chunk() {
		in.Number()
		in.Sized()
	}
	return parseRecord(in, at)
}

// receiptAtOrAfter returns the milestone that follows last, or else the head's receipt, or none if the head is below first
// or that milestone has been dropped.
func (s *recordSet) receiptAtOrAfter(object string, first, last proof.Version) (Found, error) {
	s.mu.Lock()
	o, err := s.heads.object(object, false)
	if err != nil || first > o.Head.Version {
		s.mu.Unlock()
		return Found{}, err
	}
	version := (min(last, o.Head.Version) + milestoneEvery) / milestoneEvery * milestoneEvery
	var at position
	if version >= o.Head.Version {
		at = o.headAt
	}
	for _, t := range s.tables() {
		if at == 0 {
			at = t.milestone(object, version)
		}
	}
	end := firstOf(s.stored.Index + 1)
	s.mu.Unlock()

	candidates := []position{at}
	if at == 0 {
		candidates = nil
		err = s.scanBefore(versionPrefix(o.locator, version), end, func(key, _ []byte) { candidates = append(candidates, positionIn(key)) })
	}
	if err != nil {
		return Found{}, err
	}
	found, err := s.newest(candidates, func(f *Found) bool { return f.Object == object })
	if err == nil && found.Kind == 0 && s.values.horizon() == 0 {
		err = corrupt("a version has no receipt")
	}
	return found, err
}

// scanBefore visits the rows whose keys are a prefix and then a position before end.
func (s *recordSet) scanBefore(prefix []byte, end position, visit func(key, row []byte)) error {
	return s.db.lookUp(func(p *pebble.DB) error {
		return scan(p, prefix, end.appendTo(slices.Clip(prefix)), func(key, row []byte) error {
			visit(key, row)
			return nil
		})
	})
}

// newest returns the last of the candidates that is wanted.
func (s *recordSet) newest(candidates []position, wanted func(*Found) bool) (Found, error) {
	slices.Sort(candidates)
	for _, at := range slices.Backward(candidates) {
		if found, err := s.read(at); err != nil || wanted(&found) {
			return found, err
		}
	}
	return Found{}, nil
}

// read returns the record at a position, which must have held one. It is none if that has been dropped.
func (s *recordSet) read(at position) (found Found, err error) {
	s.mu.Lock()
	for _, t := range s.tables() {
		if encoded, request := t.records.find(at); encoded != nil {
			defer s.mu.Unlock()
			found, err = parseRecord(wal.NewCursor(encoded), at)
			found.request = request
			return found, err
		}
	}
	s.mu.Unlock()
	err = s.db.lookUp(func(p *pebble.DB) error {
		chunk, closer, err := p.Get(at.chunk().key(recordsRow))
		if err != nil {
			return atRecord(at, err)
		}
		defer closer.Close()
		found, err = recordIn(chunk, at)
		return err
	})
	if errors.Is(err, pebble.ErrNotFound) && at < s.values.horizon() {
		return Found{}, nil
	}
	return found, err
}
