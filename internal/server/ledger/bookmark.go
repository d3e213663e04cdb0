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
// The record may be of any object, so the bookmark is sealed.

// recordMark names a record. The zero value says that there is none.
type recordMark struct {
	Position, Locator uint64
	Digest            [16]byte
}

// markable reports whether a record stays as it is, until a retention or a hole takes it.
func markable(r *store.Encoded) bool {
	return r.Kind == proof.Receipt || r.Kind == proof.Closure || r.Kind == proof.State
}

func markOf(r *store.Encoded) recordMark {
	digest := sha256.Sum256(r.Statement)
	return recordMark{r.Position, proof.Locate(r.Object), [16]byte(digest[:])}
}

// resumeAt returns where a caller goes on, and whether its bookmark holds there too.
func (l *Ledger) resumeAt(s *state, from *pb.RecordsPosition, end uint64) (start uint64, marked bool, _ error) {
	if start = s.survivingPart(from); from.Epoch > s.Epoch || start > end {
		return 0, false, ErrForeignPosition
	}
	if len(from.Bookmark) == 0 {
		return start, false, nil
	}
	var m recordMark
	note, _ := s.secret.OpenBookmark(from.Bookmark) // There is nothing to decode after a failure.
	if _, err := binary.Decode(note, binary.BigEndian, &m); err != nil {
		return 0, false, ErrForeignPosition
	}
	found, err := l.marks(s, m.Position, start, 2)
	if marked = slices.Equal(found, []recordMark{m}); marked || err != nil {
		return start, marked, err
	}
	switch excused, err := l.mayLack(s, m); {
	case err != nil || len(found) == 0 && (excused || m.Position >= start):
		return start, false, err
	case from.Epoch < s.Epoch: // An admin has accepted a loss since, and nothing says where the two histories part.
		return 0, false, nil
	}
	return 0, false, ErrForeignPosition
}

// mayLack reports whether something other than a rollback explains why the shard does not have a record.
func (l *Ledger) mayLack(s *state, m recordMark) (bool, error) {
	holes, err := l.store.Holes()
	for _, hole := range holes {
		if hole.From <= m.Position && m.Position < hole.To {
			return true, nil
		}
	}
	return m == recordMark{} || !s.covers(m.Locator) || m.Position < startOf(l.store.Retention().Horizon), err
}

// bookmarkAt returns the bookmark for a position. Met is the last markable record that a scan up to there has met, if there was one.
func (l *Ledger) bookmarkAt(s *state, position uint64, met *store.Encoded) (_ []byte, err error) {
	m := markOf(met)
	if met.Kind == 0 || m.Position >= position || !s.covers(m.Locator) {
		m, err = l.lastMark(s, position)
	}
	note, _ := binary.Append(nil, binary.BigEndian, m) // It has a fixed size, so it can't fail.
	return s.secret.SealBookmark(note), err
}

// lastMark finds the shard's last record before a position, by bisection.
func (l *Ledger) lastMark(s *state, before uint64) (last recordMark, _ error) {
	for low := uint64(0); low < before; {
		middle := low + (before-low)/2
		switch found, err := l.marks(s, middle, before, 1); {
		case err != nil:
			return last, err
		case len(found) == 0:
			before = middle
		default:
			last, low = found[0], found[0].Position+1
		}
	}
	return last, nil
}

// marks returns those of the shard's first few records between two positions.
func (l *Ledger) marks(s *state, from, to uint64, count int) (found []recordMark, err error) {
	for size := 1; from < to && len(found) < count && err == nil; size = min(64*size, maxPageBytes) {
		from, err = l.store.Scan(from, to, size, func(r *store.Encoded) {
			if len(found) < count && r.Position < to && markable(r) && s.owns(r.Object) {
				found = append(found, markOf(r))
			}
		})
	}
	return found, err
}

// EndOfRecords returns a test of whether a position has passed all that the shard has to say by now.
func (l *Ledger) EndOfRecords() func(*pb.RecordsPosition) bool {
	end, s := l.store.End(), l.state.Load()
	return func(p *pb.RecordsPosition) bool {
		return p.Next == end && p.Epoch == s.Epoch && p.Shard == l.info.Id && s.covers(p.Last)
	}
}
