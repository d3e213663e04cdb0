package archive

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A search of the access log has searchesAtOnce reads under way, and reports its progress after each searchBatch.
const searchesAtOnce, searchBatch = 32, 512

// stretch is a run of segments, in which the access log goes on from one change's number to another's.
type stretch struct{ first, last, before, after uint64 }

// AccessLog returns the changes up to the last that the map names. It reads only the segments that have any, which it finds by halving
// all the stretches that do, side by side. The headers only lead the way: the changes are a chain of hashes, which must end with the map's.
func (b *Base) AccessLog(ctx context.Context, progress func()) (changes [][]byte, _ error) {
	goal := b.Backup.Map.Access
	holders, err := b.findChanges(ctx, stretch{1, b.tip.Number, 0, goal.GetNumber()}, progress)
	if err != nil {
		return nil, b.explain(ctx, err)
	}
	found := make([][][]byte, len(holders))
	err = b.inBatches(len(holders), progress, func(i int) error {
		_, err := b.findPage(ctx, b.tip.base(), holders[i], controlPages, func(p page) bool {
			found[i] = append(found[i], p.control.GetAccessChanges()...)
			return false
		})
		return err
	})
	var state *pb.AccessState
	for _, change := range slices.Concat(found...) {
		if _, next, err := register.Follow(state, change); err == nil && next.Number <= goal.GetNumber() {
			changes, state = append(changes, change), next
		}
	}
	if err == nil && !bytes.Equal(state.GetHash(), goal.GetHash()) {
		err = b.tip.damaged(errOtherControl)
	}
	if err != nil {
		return nil, b.explain(ctx, err)
	}
	return changes, nil
}

// findChanges returns the segments of a stretch that have changes, in order.
func (b *Base) findChanges(ctx context.Context, all stretch, progress func()) (holders []uint64, _ error) {
	for halves := []stretch{all}; len(halves) > 0; {
		var open []stretch
		for _, s := range halves {
			if s.before < s.after && s.first == s.last {
				holders = append(holders, s.first)
			} else if s.before < s.after {
				open = append(open, s)
			}
		}
		halves = make([]stretch, 2*len(open))
		err := b.inBatches(len(open), progress, func(i int) error {
			s := open[i]
			middle := s.first + (s.last-s.first)/2
			number, err := b.accessNumberAt(ctx, middle)
			number = min(number, s.after)
			halves[2*i], halves[2*i+1] = stretch{s.first, middle, s.before, number}, stretch{middle + 1, s.last, number, s.after}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(holders)
	return holders, nil
}

// accessNumberAt returns the number of the last change up to a segment. If an earlier release has written that, it may replay some segments.
func (b *Base) accessNumberAt(ctx context.Context, number uint64) (uint64, error) {
	s, err := b.read(ctx, b.tip.base(), number, headerOnly)
	if err != nil {
		return 0, err
	} else if s.AccessNumber != nil {
		return *s.AccessNumber, nil
	}
	t, err := b.tipAt(ctx, b.tip.base(), number)
	if err != nil {
		return 0, err
	}
	return t.state.Access.GetNumber(), nil
}

// inBatches does jobs 0 to n-1 side by side, and returns the error of the earliest that fails.
func (b *Base) inBatches(n int, progress func(), job func(i int) error) error {
	for done := 0; done < n; done += searchBatch {
		errs := make([]error, min(n-done, searchBatch))
		host.Each(b.rt, searchesAtOnce, len(errs), func(i int) { errs[i] = job(done + i) })
		if err := cmp.Or(errs...); err != nil {
			return err
		}
		progress()
	}
	return nil
}
