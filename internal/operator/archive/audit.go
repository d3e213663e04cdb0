package archive

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
)

// annexesByWriter has, for the ID of each stint, the number of the segment that each of its annexes was made for. Those are in rising order.
type annexesByWriter map[uint64][]uint64

// listUnbroken lists a base after a number of its segments. It returns how many come before the first that is missing, and the annexes up to there.
func (s source) listUnbroken(ctx context.Context, base baseID, after uint64) (segments uint64, annexes annexesByWriter, _ error) {
	segments, annexes = after, annexesByWriter{}
	for object, err := range s.store.List(ctx, base.prefix(), base.afterAnnexes(after)) {
		_, number, ok := parseName(object.Name)
		if err != nil || ok && number != segments+1 {
			return segments, annexes, err
		} else if ok {
			segments++
		} else if segment, writer, ok := parseAnnex(object.Name); ok {
			annexes[writer] = append(annexes[writer], segment)
		}
	}
	return segments, annexes, nil
}

// audit checks that a base has two tips, and all segments and annexes between them. It goes by their names, and by a few headers for each stint.
func (s source) audit(ctx context.Context, from, t *tip) error {
	if err := s.checkHeader(ctx, t); err != nil || from.Number == t.Number {
		return err
	}
	if from.Number > 0 {
		if err := s.checkHeader(ctx, from); err != nil || from.Number+1 == t.Number && len(t.Annexes) == 0 {
			return err
		}
	}
	segments, annexes, err := s.listUnbroken(ctx, t.base(), from.Number)
	if err != nil {
		return err
	} else if segments < t.Number {
		return &DamagedError{Segment: t.base().segment(segments + 1), cause: errMissing}
	}
	found := from.BaseAnnexes
	for _, writer := range slices.Sorted(maps.Keys(annexes)) {
		used, err := s.countUsed(ctx, t, writer, annexes[writer])
		if err != nil {
			return err
		}
		found += uint64(used)
	}
	if found < t.BaseAnnexes {
		return t.damaged(fmt.Errorf("the base lacks %d of the annexes that come before it", t.BaseAnnexes-found))
	}
	return nil
}

// checkHeader makes sure that the store still has the segment that a tip was made of.
func (s source) checkHeader(ctx context.Context, t *tip) error {
	stored, err := s.read(ctx, t.base(), t.Number, headerOnly)
	if err == nil && !bytes.Equal(stored.hash, t.hash) {
		return t.damaged(errReplaced)
	}
	return err
}

// countUsed returns how many of a stint's annexes belong to the segments up to a tip.
// A stint ends at the first segment that it fails to write, so only its last annexes can be left over.
func (s source) countUsed(ctx context.Context, t *tip, writer uint64, segments []uint64) (int, error) {
	count, _ := slices.BinarySearch(segments, t.Number+1)
	for count > 0 {
		last, err := s.read(ctx, t.base(), segments[count-1], headerOnly)
		if err != nil || last.Writer == writer {
			return count, err
		}
		count, _ = slices.BinarySearch(segments, last.Number)
	}
	return 0, nil
}
