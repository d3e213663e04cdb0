package ledger

import (
	"errors"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A caller reads the records of a range of hashes in the order of the log, a page at a time. They never change, so that needs no place in the log.
//
// Invariant: between its two positions, a page has every wanted record that was ever made, or a gap that covers it.
// Only a refusal may be absent without one, once its ID has a later record.

// ErrForeignPosition means that no page of this shard's history can have led to a position.
// The shard has been rolled back, or the position is from another restore of the cluster.
var ErrForeignPosition = errors.New("its history is not the one that the cursor has read")

// Records returns a page of what this replica has applied, or nil if the shard doesn't own the first hash.
// Lost reports whether an error is about contents that no replica has.
func (l *Ledger) Records(call *pb.ReadRecords, lost func(error) bool) (*pb.RecordPage, error) {
	// The end is read first. If the state then still has a range, no entry before the end has given it to a child, whose log has other entries there.
	end := l.store.End()
	s, from := l.state.Load(), call.From
	if !s.covers(from.First) {
		return nil, nil
	}
	page := &pb.RecordPage{Asked: call, Next: &pb.RecordsPosition{First: from.First, Last: min(from.Last, s.Last), Epoch: s.Epoch, Shard: l.info.Id}}
	start, earlier := end, (*bookmark)(nil)
	if !call.Skip {
		at, err := l.resumeAt(s, from, end)
		if err != nil {
			return nil, err
		}
		start, earlier = at.start, at.confirmed
		if at.unchecked {
			page.Gaps = append(page.Gaps, &pb.RecordPage_Gap{Cause: pb.RecordPage_Gap_UNCHECKED, Last: entryAt(max(start, 1) - 1)})
		}
		if start < from.Next {
			page.Gaps = append(page.Gaps, &pb.RecordPage_Gap{Cause: pb.RecordPage_Gap_REWIND, First: entryAt(start)})
		}
	}
	stop := end
	if call.BeforeEntry != 0 {
		stop = startOf(min(max(call.BeforeEntry, entryAt(start)+1), entryAt(end)))
	}
	if call.Archive != nil {
		page.Archive = &pb.ArchiveSupplement{Next: call.Archive}
	}
	if call.Archive != nil && len(from.Bookmark) == 0 {
		var err error
		if earlier, err = l.bookmarkBefore(s, start); err != nil {
			return nil, err
		}
		page.Archive.StartTag = earlier.tag(s)
	}
	met, err := l.fill(page, start, stop, lost)
	if err != nil {
		return nil, err
	}
	last, err := l.bookmarkAt(s, page.Next.Next, earlier, &met)
	if err != nil {
		return nil, err
	}
	if page.Next.Bookmark = last.seal(s); page.Archive != nil {
		page.Archive.EndTag = last.tag(s)
	}
	page.CaughtUp = page.Next.Next == end
	return page, l.addGaps(page, s, start)
}

func entryAt(position uint64) uint64 { return position / store.MaxRecords }
func startOf(entry uint64) uint64    { return entry * store.MaxRecords }

// survivingPart returns how much of what a caller has read is certainly this shard's history.
func (s *state) survivingPart(read *pb.RecordsPosition) uint64 {
	if read.Epoch == s.Epoch {
		return read.Next
	}
	cut := s.cutOf(read.Epoch)
	if cut == nil || cut.Forked || cut.Shard < read.Shard { // Nothing says where the two histories part.
		return 0
	}
	return min(read.Next, startOf(cut.Index+1))
}

// fill gives a page the records from a position on, and its next position.
func (l *Ledger) fill(page *pb.RecordPage, start, end uint64, lost func(error) bool) (met lastMet, err error) {
	call, next, prefix, size := page.Asked, page.Next, string(page.Asked.Prefix), maxPageBytes
	// A request is larger than its receipt, so the page would end long before the scan. A follower's connection has a small budget.
	if call.Requests && call.BeforeEntry == 0 || call.Summary != pb.ReadRecords_NONE {
		size /= 4
	}
	var missing []store.Encoded
	var spare []pb.RecordPage_Record
	next.Next, err = l.store.Scan(start, end, size, func(r *store.Encoded) {
		met.note(r)
		if !strings.HasPrefix(r.Object, prefix) || call.Summary != pb.ReadRecords_NONE && !summarized(r) {
			return
		}
		switch at := proof.Locate(r.Object); {
		case at < next.First || at > next.Last:
		case proof.IsOpener(r.Object) && call.Archive == nil: // It only repeats the record of its Open.
		case r.Kind == store.Missing:
			missing = append(missing, *r)
		case r.Kind == proof.Receipt || !call.VersionsOnly:
			if len(spare) == 0 {
				spare = make([]pb.RecordPage_Record, 128)
			}
			record := &spare[0]
			record.Position, record.Previous, record.Statement, record.Author = r.Position, r.Previous, r.Statement, r.Author
			page.Records, spare = append(page.Records, record), spare[1:]
		}
	})
	if err == nil && call.Requests {
		err = l.addRequests(page, lost)
	}
	if err == nil && call.Summary != pb.ReadRecords_NONE {
		err = summarize(page)
	}
	for _, r := range missing {
		if r.Position < next.Next {
			gap := &pb.RecordPage_Gap{Cause: pb.RecordPage_Gap_MISSING, Object: r.Object, First: uint64(r.Missing.First), Last: uint64(r.Missing.Last)}
			if page.Gaps = append(page.Gaps, gap); call.Archive != nil {
				gap.Link = &pb.MissingLink{Position: r.Position, Previous: r.Previous, Hash: r.MissingHash}
			}
		}
	}
	return met, err
}

// addRequests gives a page's receipts their requests. It ends the page early once that is full, or before one that has yet to be mended.
func (l *Ledger) addRequests(page *pb.RecordPage, lost func(error) bool) error {
	size, limit := 0, maxPageBytes
	if page.Asked.BeforeEntry != 0 { // The caller has guessed how many entries fill a page, and loses a round trip if they don't fit.
		limit *= 2
	}
	return l.store.Requests(page.Records, func(i int, request []byte, err error) error {
		record := page.Records[i]
		switch size += len(request); {
		case err != nil && lost(err):
			record.Contents = pb.RecordPage_Record_DAMAGED
		case i > 0 && (err != nil || size > limit):
			page.Records, page.Next.Next = page.Records[:i], record.Position
			return store.ErrEnough
		case err != nil:
			return err
		case request == nil:
			record.Contents = pb.RecordPage_Record_DROPPED
		}
		record.Request = request
		return nil
	})
}

// addGaps says what a page may lack. It follows the reading, since the horizon may move meanwhile.
func (l *Ledger) addGaps(page *pb.RecordPage, s *state, start uint64) error {
	add := func(cause pb.RecordPage_Gap_Cause, from, to uint64) {
		if from, to = max(from, start), min(to, page.Next.Next); from < to {
			page.Gaps = append(page.Gaps, &pb.RecordPage_Gap{Cause: cause, First: entryAt(from), Last: entryAt(to - 1)})
		}
	}
	add(pb.RecordPage_Gap_RETENTION, 0, l.horizon())
	holes, err := l.store.Holes()
	for _, hole := range holes {
		add(pb.RecordPage_Gap_HOLE, hole.From, hole.To)
	}
	for _, cut := range s.Cuts {
		add(pb.RecordPage_Gap_LOSS, startOf(cut.Index+1), startOf(cut.Index+1)+1)
	}
	return err
}
