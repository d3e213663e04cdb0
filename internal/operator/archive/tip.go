package archive

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// tip is a base as of one segment. It never changes.
type tip struct {
	segment // This has no pages.
	state   *pb.ArchiveState
	sizes   sizes
}

// emptyTip comes before a base's first segment. Its ranges start at 0, and at each of some rising bounds.
func emptyTip(base baseID, bounds ...uint64) *tip {
	state, first := new(pb.ArchiveState), uint64(0)
	for _, next := range append(slices.Clone(bounds), 0) { // The last range ends just before the hashes wrap around.
		state.Ranges = append(state.Ranges, &pb.ArchiveState_Range{Position: &pb.RecordsPosition{First: first, Last: next - 1}, Values: new(pb.ValuesCursor)})
		first = next
	}
	return &tip{segment{SegmentHeader: &pb.SegmentHeader{Epoch: base.epoch, Base: base.number, FirstBounds: bounds}}, state, sizes{{0, math.MaxUint64}: 0}}
}

func (t *tip) ready() bool  { return t.Stage != pb.SegmentHeader_BUILDING }
func (t *tip) closed() bool { return t.Stage == pb.SegmentHeader_CLOSED }

// next returns the state that takes the pages of the next segment.
func (t *tip) next() *state {
	return (&state{ArchiveState: t.state, sizes: t.sizes, epoch: t.Epoch, segment: t.Number}).next()
}

var errUnlinked = errors.New("it does not follow the segment before it")

// extend returns the tip after the next segment. If that was read without its body, its signed state is taken as it is.
func (t *tip) extend(s *segment) (*tip, error) { return t.extendFrom(t.next(), s) }

// extendFrom is extend, from a state that has taken the pages of the segment's annexes.
func (t *tip) extendFrom(state *state, s *segment) (*tip, error) {
	if !bytes.Equal(s.Previous, t.hash) || t.closed() {
		return nil, s.damaged(errUnlinked)
	}
	after := &tip{segment{SegmentHeader: s.SegmentHeader, hash: s.hash}, s.State, state.sizes}
	if !s.hasBody {
		after.sizes = sizesIn(s.SegmentHeader)
		return after, nil
	}
	if err := state.addAll(s.pages); err != nil {
		return nil, s.damaged(err)
	}
	if !state.mayEnd() {
		return nil, s.damaged(errMapBehind)
	}
	if after.state = state.ArchiveState; s.State != nil && !state.wanted.agree(s.State, after.state) {
		return nil, s.damaged(errors.New("its header is not that of its pages"))
	}
	return after, nil
}

// advance reads as much of the next segment as it needs.
func (s source) advance(ctx context.Context, t *tip) (*tip, error) {
	next, err := s.read(ctx, t.base(), t.Number+1, untilState)
	if err != nil {
		return nil, err
	}
	return t.extend(next)
}

// tipAt starts from the last segment that has the state.
func (s source) tipAt(ctx context.Context, base baseID, number uint64) (*tip, error) {
	from, err := s.read(ctx, base, number, headerOnly)
	if err == nil && from.State == nil {
		from, err = s.read(ctx, base, from.StateIn, headerOnly)
	}
	if err != nil {
		return nil, err
	}
	if len(from.State.GetRanges()) == 0 {
		return nil, from.damaged(errUnlinked)
	}
	t := &tip{*from, from.State, sizesIn(from.SegmentHeader)}
	for err == nil && t.Number < number {
		t, err = s.advance(ctx, t)
	}
	if errors.Is(err, errUnlinked) && from.Number > 1 { // Nothing has shown that the first of them is in its place.
		if before, unread := s.read(ctx, base, from.Number-1, headerOnly); unread == nil && !bytes.Equal(before.hash, from.Previous) {
			return nil, from.damaged(errUnlinked)
		}
	}
	return t, err
}

func (s source) lastTip(ctx context.Context, base baseID) (*tip, error) {
	last, err := lastSegment(ctx, s.store, base)
	if err != nil {
		return nil, err
	}
	return s.tipAt(ctx, base, max(last, 1))
}
