package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// After a rollback that nobody has noticed, two histories share positions. So a position comes with a bookmark, which names the shard's
// last record before it. A rollback that takes a record which the caller has passed takes that one too. A new history that puts
// a record before the position puts it in that one's place, or after it.
//
// A history retention may drop that record if it is a closure. So the bookmark also names the last receipt or state, which stays
// until the horizon has passed the position. From then on, the caller's next page has a gap, and only the tenure tells (tenures.go).
//
// The records may be of any object, so the bookmark is sealed.

// bookmark has one mark for each of markedKinds.
type bookmark struct {
	Marks [2]recordMark
	// Horizon is the position before which the bookmark's maker may have dropped records. Another replica may still have those.
	Horizon uint64
	Tenure  tenure
}

// recordMark names a record. The zero value says that there is none.
type recordMark struct {
	Position, Locator uint64
	Digest            [16]byte
}

// markedKinds says which records a mark may name.
type markedKinds int

const (
	anyKind markedKinds = iota // This leaves out only refusals, which a later record removes.
	receiptOrState
)

func (k markedKinds) include(r *store.Encoded) bool {
	return r.Kind == proof.Receipt || r.Kind == proof.State || k == anyKind && r.Kind == proof.Closure
}

// keptFrom returns the position from which a horizon spares the last record of these kinds that is before a caller's position.
func (k markedKinds) keptFrom(horizon, position uint64) uint64 {
	if k == receiptOrState && horizon <= position {
		return 0
	}
	return horizon
}

func markOf(r *store.Encoded) recordMark {
	digest := sha256.Sum256(r.Statement)
	return recordMark{r.Position, proof.Locate(r.Object), [16]byte(digest[:])}
}

// resumption is where a caller goes on.
type resumption struct {
	start uint64
	// confirmed is the caller's bookmark, if the shard has the last record that this names.
	confirmed *bookmark
	// unchecked is set if neither the records nor the tenures reach back to the start any more.
	unchecked bool
}

// resumeAt judges a caller's position.
func (l *Ledger) resumeAt(s *state, from *pb.RecordsPosition, end uint64) (resumption, error) {
	start := s.survivingPart(from)
	if from.Epoch > s.Epoch || start > end {
		return resumption{}, ErrForeignPosition
	}
	if len(from.Bookmark) == 0 {
		return resumption{start: start}, nil
	}
	b := new(bookmark)
	note, _ := s.secret.OpenBookmark(from.Bookmark) // There is nothing to decode after a failure.
	note = append(note, fixedBytes(tenure{})...)    // Release 0.4 wrote none.
	if _, err := binary.Decode(note, binary.BigEndian, b); err != nil && from.Epoch < s.Epoch {
		return resumption{}, nil // A loss that leaves nothing takes the secret too.
	} else if err != nil {
		return resumption{}, ErrForeignPosition
	}
	found, err := l.judgeMark(s, b, anyKind, start)
	if found == inChain || err != nil {
		return resumption{start: start, confirmed: b}, err
	} else if found == inDoubt {
		found, err = l.judgeMark(s, b, receiptOrState, start)
	}
	if err == nil && found == inDoubt && start < l.horizon() && b.Tenure != (tenure{}) {
		if own := s.tenureBefore(start); own == (tenure{}) {
			return resumption{start: start, unchecked: true}, nil
		} else if own != b.Tenure {
			found = notInChain
		}
	}
	switch {
	case err != nil || found != notInChain:
		return resumption{start: start}, err
	case from.Epoch < s.Epoch: // An admin has accepted a loss since, and nothing says where the two histories part.
		return resumption{}, nil
	}
	return resumption{}, ErrForeignPosition
}

// judgeMark compares one of a bookmark's marks with the shard's records before a position.
func (l *Ledger) judgeMark(s *state, b *bookmark, kinds markedKinds, start uint64) (finding, error) {
	m := b.Marks[kinds]
	later, err := l.firstMark(s, kinds, max(m.Position+1, kinds.keptFrom(b.Horizon, start)), start)
	if later != (recordMark{}) || err != nil {
		return notInChain, err
	}
	own, err := l.firstMark(s, kinds, m.Position, min(m.Position+1, start))
	switch {
	case err != nil || own != m && own != recordMark{}:
		return notInChain, err
	case m.Position < kinds.keptFrom(l.horizon(), start): // The horizon is read last, since it may move meanwhile.
		return inDoubt, nil
	case own == m:
		return inChain, nil
	case m.Position >= start || !s.covers(m.Locator):
		return inDoubt, nil
	}
	// To a retention, a record of missing versions replaces the receipt before it. So even a later hole may have taken the record.
	holes, err := l.store.Holes()
	if slices.ContainsFunc(holes, func(hole *pb.Hole) bool { return hole.From < start && m.Position < hole.To }) {
		return inDoubt, err
	}
	return notInChain, err
}

func (l *Ledger) horizon() uint64 { return startOf(l.store.Retention().Horizon) }

// lastMet has the last record of each of markedKinds that a scan has met.
type lastMet [2]store.Encoded

func (met *lastMet) note(r *store.Encoded) {
	for kinds := range markedKinds(len(met)) {
		if kinds.include(r) {
			met[kinds] = *r
		}
	}
}

// bookmarkAt returns the one for the position at which a scan has ended. Earlier is that of the scan's start, or nil.
func (l *Ledger) bookmarkAt(s *state, position uint64, earlier *bookmark, met *lastMet) (b *bookmark, err error) {
	b = new(bookmark)
	for kinds := range markedKinds(len(met)) {
		m, known := &b.Marks[kinds], earlier != nil
		if met[kinds].Kind != 0 {
			*m, known = markOf(&met[kinds]), true
		} else if known {
			*m = earlier.Marks[kinds]
		}
		if !known || *m != (recordMark{}) && (m.Position >= position || !s.covers(m.Locator)) {
			if *m, err = l.lastMark(s, kinds, position); err != nil {
				return nil, err
			}
		}
	}
	b.Horizon = l.horizon()
	b.Tenure = s.tenureBefore(position)
	return b, nil
}

// bookmarkBefore returns the one that a page would have had, if it had ended at a position.
func (l *Ledger) bookmarkBefore(s *state, position uint64) (_ *bookmark, err error) {
	// The entry before nearly always has the records, which spares the bisection.
	var met lastMet
	for from := startOf(max(entryAt(position), 1) - 1); from < position; {
		from, err = l.store.Scan(from, position, maxPageBytes, func(r *store.Encoded) {
			if r.Position < position {
				met.note(r)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return l.bookmarkAt(s, position, nil, &met)
}

func (b *bookmark) seal(s *state) []byte { return s.secret.SealBookmark(fixedBytes(b)) }

// tag is the same for two bookmarks that name the same records.
func (b *bookmark) tag(s *state) []byte { return s.secret.TagBookmark(fixedBytes(b.Marks)) }

func fixedBytes(value any) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, value) // It has a fixed size, so it can't fail.
	return data
}

// lastMark finds the shard's last record of some kinds before a position, by bisection.
func (l *Ledger) lastMark(s *state, kinds markedKinds, before uint64) (last recordMark, _ error) {
	for low := uint64(0); low < before; {
		middle := low + (before-low)/2
		switch found, err := l.firstMark(s, kinds, middle, before); {
		case err != nil:
			return last, err
		case found == recordMark{}:
			before = middle
		default:
			last, low = found, found.Position+1
		}
	}
	return last, nil
}

// firstMark finds the shard's first record of some kinds between two positions.
func (l *Ledger) firstMark(s *state, kinds markedKinds, from, to uint64) (first recordMark, err error) {
	for size := 1; from < to && first == (recordMark{}) && err == nil; size = min(64*size, maxPageBytes) {
		from, err = l.store.Scan(from, to, size, func(r *store.Encoded) {
			if first == (recordMark{}) && r.Position < to && kinds.include(r) && s.owns(r.Object) {
				first = markOf(r)
			}
		})
	}
	return first, err
}

// EndOfRecords returns a test of whether a position has passed all that the shard has to say by now.
func (l *Ledger) EndOfRecords() func(*pb.RecordsPosition) bool {
	end, s := l.store.End(), l.state.Load()
	return func(p *pb.RecordsPosition) bool {
		return p.Next == end && p.Epoch == s.Epoch && p.Shard == l.info.Id && s.covers(p.Last)
	}
}
