package adminrecord

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A move takes these steps, and can stop anywhere.
//
//  1. The new place gets every entry but the first, without which it never passes for the record. The old place goes on as ever,
//     so the admin may still choose another. A place that has had the record before gets nothing yet, since it must lead on to that.
//  2. The old place is closed by an entry that names the new one. That fails if any has been added since the copy.
//  3. The new place gets that entry, then all that it lacks, and then a new one. Any admin who reads the record finishes this step.

// Move copies the record to another place, where it goes on. The old place then leads there. It is safe to repeat, and returns the place.
func (k *Keeper) Move(ctx context.Context, given string) (string, error) {
	m, from, err := k.open(ctx)
	if err != nil {
		return "", err
	}
	to, err := k.choose(ctx, m, given)
	if err != nil {
		return "", err
	}
	if to.Place() != from.Place() {
		if err := k.moveEntries(ctx, m, from, to); err != nil {
			return "", err
		}
	}
	to.Require(m.RecordMark())
	return to.Place(), k.syncTo(ctx, to, m, nil, true)
}

// moveEntries takes the three steps.
func (k *Keeper) moveEntries(ctx context.Context, m *pb.ClusterMap, from, to *Record) error {
	last, err := from.lastHere(ctx)
	for err == nil && last.MovedTo == "" {
		last, err = from.copyAndClose(ctx, m, last, to)
		if errors.Is(err, ErrChanged) {
			last, err = from.lastHere(ctx)
		}
	}
	if err != nil {
		return err
	}
	if last.MovedTo != to.Place() {
		return fmt.Errorf("the record is being moved to %s: first repeat that move", last.MovedTo)
	}
	if err := to.finishMove(ctx, from, last); err != nil {
		return fmt.Errorf("the record takes no entry until its new place does: %w", err)
	}
	return nil
}

// copyAndClose takes the first two steps, if the record is whole up to its last entry and the new place has nothing else.
func (r *Record) copyAndClose(ctx context.Context, m *pb.ClusterMap, last *Entry, to *Record) (*Entry, error) {
	if _, err := r.readUpTo(ctx, last); err != nil {
		return nil, err
	}
	if err := r.checkServing(last, m.RestoreTag()); err != nil {
		return nil, err
	}
	held, err := to.holdings(ctx, last)
	if err != nil {
		return nil, err
	}
	// It may have a part of the record: from an earlier try, or as an earlier place, which ends with the entry that led away.
	if held.end.Series >= last.Series {
		there, err := to.get(ctx, held.end.Series, held.end.Number)
		if err != nil {
			return nil, err
		}
		if held.begun && there.MovedTo == "" || r.checkMark(ctx, there.Mark(), last) != nil {
			return nil, fmt.Errorf("nothing has changed, since %s has entries of this cluster already: name an empty place", to.Place())
		}
	}
	if !held.begun {
		if err := to.copyEntries(ctx, r, last.Series, held.lacking[1:]); err != nil {
			return nil, fmt.Errorf("the record stays at %s, since it can't be copied: %w", r.Place(), err)
		}
	}
	return r.Claim(ctx, last, &pb.RecordEntry{MovedTo: to.Place()})
}

// holdings is what a place has of the record.
type holdings struct {
	// end is its last entry, or has zeros.
	end *pb.RecordMark
	// begun says that it has the first entry of some series.
	begun bool
	// lacking has the numbers of the entries that it lacks, in order.
	lacking []uint64
}

// holdings lists the place, and compares it with the record up to an entry.
func (r *Record) holdings(ctx context.Context, last *Entry) (holdings, error) {
	held, has := holdings{end: new(pb.RecordMark)}, map[uint64]bool{}
	err := r.list(ctx, nil, func(series uint32, number uint64) {
		held.end = &pb.RecordMark{Series: series, Number: number}
		held.begun = held.begun || number == 1
		has[number] = has[number] || series == last.Series
	})
	for number := uint64(1); number <= last.Number; number++ {
		if !has[number] {
			held.lacking = append(held.lacking, number)
		}
	}
	return held, err
}

func (r *Record) copyEntries(ctx context.Context, from *Record, series uint32, numbers []uint64) error {
	copiers, copying := errgroup.WithContext(ctx)
	copiers.SetLimit(readsAtOnce)
	for i := 0; i < len(numbers) && copying.Err() == nil; i++ {
		copiers.Go(func() error {
			e, err := from.get(copying, series, numbers[i])
			if err != nil {
				return err
			}
			return r.storeEntry(copying, e)
		})
	}
	return cmp.Or(copiers.Wait(), context.Cause(ctx))
}

// finishMove takes the third step, in the new place.
func (r *Record) finishMove(ctx context.Context, from *Record, closing *Entry) error {
	// The closing entry goes first, since a start of the record must never pass for the whole.
	if err := r.storeEntry(ctx, closing); err != nil {
		return err
	}
	held, err := r.holdings(ctx, closing)
	if err == nil {
		err = r.copyEntries(ctx, from, closing.Series, held.lacking)
	}
	if err != nil {
		return err
	}
	if _, err := r.Claim(ctx, closing, new(pb.RecordEntry)); err != nil && !errors.Is(err, ErrChanged) { // Another command may have got this far.
		return err
	}
	return nil
}

// finishStoppedMove is finishMove for a reader, which needs no cluster. It does nothing unless the new place shows the first step
// to be done, and the third not. A place that has less may be a disk that is not mounted.
func (r *Record) finishStoppedMove(ctx context.Context, from *Record, closing *Entry) error {
	// A restart leaves such an entry too, and copies nothing. And a reader who began in the new place has nowhere to copy from.
	if closing.Origin != pb.RecordEntry_NONE || from.Place() == r.Place() {
		return nil
	}
	end, err := r.end(ctx, &pb.RecordMark{Series: closing.Series, Number: closing.Number - 1})
	if err != nil || end.Series != closing.Series || end.Number > closing.Number {
		return err
	}
	if _, err := from.readUpTo(ctx, closing); err != nil { // The new entry will vouch for all of those.
		return err
	}
	writer := *r // Its entry does not stand in for the marks that the reader requires.
	return writer.finishMove(ctx, from, closing)
}
