package rescue

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// copyMerged is copyFrom with lenders, and fails unless the result passes every check.
// A store's values come last, so only a first copy can tell which ranges it has given up, and must not borrow.
func (c *copier) copyMerged(ctx context.Context, source offer, others *mender, end ending) (*pb.Part, error) {
	defer func() { c.lentTo = nil }()
	for {
		saved, err := c.copyFrom(ctx, source, source.Commit, others, end)
		if err != nil {
			return nil, err
		}
		progress := func() { c.Progress(fmt.Sprintf("shard %d: checking its merged copies", c.part.Shard.Id)) }
		if len(saved.Holes) > 0 {
			if saved, err = closeChains(c.dir, c.name, saved, progress); err != nil {
				return nil, err
			}
		}
		if c.holesBeyond != nil && saved.Log.LastIndex <= *c.holesBeyond {
			return nil, sourceError{fmt.Errorf("%s: too little of its log can follow its damaged records", source)}
		}
		_, err = verify(c.dir, saved, progress)
		narrowed := c.lentTo != nil || c.lastKept == math.MaxUint64
		if err == nil && (narrowed || end.heads == nil) { // A child's records would pass the check, with heads remade from them.
			return saved, nil
		}
		if narrowed {
			return nil, sourceError{fmt.Errorf("%s: %w", source, err)}
		}
		if c.lentTo = new(c.lastKept); end.heads != nil {
			end.heads.Remaker = store.NewRemaker()
		}
	}
}

// stream is the frames of one copy of a shard. If it has lenders, it gets past damaged records with theirs.
type stream struct {
	*Admin
	*peer
	source  offer
	request *pb.TransferRequest
	log     *pb.Offer
	lenders []offer
	lentTo  *uint64 // If this is set, nothing beyond this hash is borrowed.
	reached *pb.Progress
	stuck   bool // The source has stopped at damage.
	// If scavenges is set, a copy also gets past records that no lender has, and leaves holes.
	scavenges  bool
	holes      store.Holes
	passedOver store.Holes // It may have left out contents in these ranges.
	silent     []offer     // These copies have failed to send a frame.
	// If heads is set, a copy gets past damaged heads. Rest is then what is left to pass on.
	heads *remaking
	rest  []*pb.Transfer_Row
}

// next reads a frame. It is marked as damaged only if it is the last.
func (s *stream) next(ctx context.Context, frame *pb.Transfer) (err error) {
	if len(s.rest) > 0 {
		frame.Rows, s.rest = fillFrame(s.rest)
		frame.End = len(s.rest) == 0
		return nil
	}
	if err = s.read(ctx, frame); err != nil || s.heads == nil {
		return err
	}
	if err = s.heads.Note(frame.Rows); err == nil && frame.Damaged && store.ToBorrow(s.reached, s.log.StoreIndex) == nil {
		s.rest, err = s.heads.rest(ctx)
		frame.Damaged = len(s.rest) == 0
	}
	return err
}

// fillFrame splits off as many rows as go in one frame.
func fillFrame(rows []*pb.Transfer_Row) (first, rest []*pb.Transfer_Row) {
	n := 0
	for size := 0; n < len(rows) && size < transport.MaxFrame/2; n++ {
		size += rows[n].SizeVT() + 8
	}
	return rows[:n:n], rows[n:]
}

func (s *stream) read(ctx context.Context, frame *pb.Transfer) error {
	if s.stuck {
		return s.borrow(ctx, frame)
	}
	err := s.receive(frame)
	s.reached = &pb.Progress{Contents: max(s.reached.GetContents(), frame.Progress.GetContents()), Records: max(s.reached.GetRecords(), frame.Progress.GetRecords())}
	if frame.Damaged && (len(s.lenders) > 0 || s.scavenges) && store.ToBorrow(s.reached, s.log.StoreIndex) != nil {
		s.stuck, frame.Damaged = true, false
	}
	return err
}

// borrow takes the next rows from the first lender that is sure to have them all, and has the source go on after those.
// If there is none, the copy fails or scavenges.
func (s *stream) borrow(ctx context.Context, frame *pb.Transfer) error {
	var thinned []*pb.Transfer
	for _, lender := range s.lenders {
		lent, log := s.askForFrame(ctx, lender, false)
		if lent == nil {
			continue
		}
		borrower := store.Borrower{Index: s.log.StoreIndex, Kept: s.log.Kept, Complete: log.StoreIndex > s.log.StoreIndex && s.sourceIsComplete(ctx)}
		if rows, reached := borrower.Whole(log, lent, s.reached); store.Advances(reached, s.reached) {
			return s.resumeAfter(ctx, frame, rows, reached)
		}
		thinned = append(thinned, lent)
	}
	if frame.Damaged = !s.scavenges; frame.Damaged {
		return nil
	}
	return s.scavenge(ctx, frame, thinned)
}

// sourceIsComplete reports whether the source's store is known to be complete.
func (s *stream) sourceIsComplete(ctx context.Context) bool {
	shard := &pb.ShardInfo{Id: s.request.Promise.Shard}
	if shard.Id == 0 { // The control group has no objects.
		return true
	}
	complete, err := (&remaking{Admin: s.Admin, source: s.source, shard: shard}).isComplete(ctx)
	return err == nil && complete
}

// askForFrame returns what a copy sends first from where the stream has got to, or nil, and what that copy holds.
func (s *stream) askForFrame(ctx context.Context, from offer, scavenge bool) (*pb.Transfer, *pb.Offer) {
	p, log, err := s.ask(ctx, from.node, &pb.TransferRequest{
		Promise: committedTo(s.request.Promise.Shard, 0), Aside: from.Aside, PastDamage: true, Scavenge: scavenge, Progress: store.ToBorrow(s.reached, s.log.StoreIndex),
	})
	frame := new(pb.Transfer)
	if err == nil {
		defer p.close()
		err = p.receive(frame)
	}
	if err == nil {
		return frame, log
	}
	if from.Unreadable == "" && !slices.Contains(s.silent, from) {
		s.silent = append(s.silent, from)
	}
	return nil, nil
}

// unread names the copies that may have what the stream has gone without.
func (s *stream) unread() (lines []string) {
	if len(s.holes)+len(s.passedOver) == 0 {
		return nil
	}
	for _, o := range s.silent {
		lines = append(lines, fmt.Sprintf("%s did not answer when it was asked for what is damaged", o))
	}
	return lines
}

// resumeAfter gives a frame the rows of other copies, and has the source go on after those.
func (s *stream) resumeAfter(ctx context.Context, frame *pb.Transfer, rows []*pb.Transfer_Row, reached *pb.Progress) error {
	if frame.Rows, s.reached = rows, reached; s.lentTo != nil {
		frame.Rows = store.NarrowBorrowed(rows, *s.lentTo)
	}
	s.request.Progress = s.reached
	p, log, err := s.ask(ctx, s.source.node, s.request)
	if err != nil {
		return err
	}
	s.close()
	if s.peer, s.stuck = p, false; log.StoreIndex != s.log.StoreIndex || log.Commit < s.log.Commit {
		return errors.New("its store has changed")
	}
	return nil
}
