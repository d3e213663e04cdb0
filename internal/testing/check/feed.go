package check

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock"
)

// Feed checks what one follower of a prefix is given, across all its restarts.
type Feed struct {
	Prefix string
	// Gaps are all that it has been told of, and Count is the number of versions that it has been given.
	Gaps  []ledgerlock.Gap
	Count int

	chains map[string][]ledgerlock.Change
}

// Take fails unless each version follows its object's last, or a gap between the two says why not.
func (f *Feed) Take(batch ledgerlock.Batch) error {
	if f.chains == nil {
		f.chains = map[string][]ledgerlock.Change{}
	}
	for _, gap := range batch.Gaps {
		if f.Gaps = append(f.Gaps, gap); gap.Cause == ledgerlock.GapRewind {
			f.rewind(gap)
		}
	}
	for _, v := range batch.Changes {
		switch last := f.last(v.Object); {
		case !strings.HasPrefix(v.Object, f.Prefix):
			return fmt.Errorf("a follower of %q was told of %q", f.Prefix, v.Object)
		case v.Version == last.Version+1 && v.Previous == last.Hash:
		case v.Version <= last.Version+1 || !f.excuses(last, v):
			return fmt.Errorf("%w: version %d of %q came after %d", ErrOutOfOrder, v.Version, v.Object, last.Version)
		}
		f.chains[v.Object] = append(f.chains[v.Object], v)
		f.Count++
	}
	return nil
}

func (f *Feed) rewind(gap ledgerlock.Gap) {
	for object, chain := range f.chains { // In any order, the same is left.
		if gap.Covers(object) {
			f.chains[object] = slices.DeleteFunc(chain, func(v ledgerlock.Change) bool { return v.Index >= gap.First })
		}
	}
}

func (f *Feed) excuses(last, next ledgerlock.Change) bool {
	return slices.ContainsFunc(f.Gaps, func(gap ledgerlock.Gap) bool {
		if gap.Cause == ledgerlock.GapMissing {
			return gap.Object == next.Object && gap.Last+1 == uint64(next.Version)
		}
		return (gap.Cause == ledgerlock.GapDropped || gap.Cause == ledgerlock.GapHole) && gap.Covers(next.Object) && gap.Last >= last.Index && gap.First <= next.Index
	})
}

func (f *Feed) last(object string) (last ledgerlock.Change) {
	if chain := f.chains[object]; len(chain) > 0 {
		last = chain[len(chain)-1]
	}
	return last
}

// Compare fails unless the follower has each version of an object's verified history, and no later one.
func (f *Feed) Compare(object string, history iter.Seq2[ledgerlock.Verdict, error]) error {
	given, head := map[ledgerlock.Head]ledgerlock.Change{}, ledgerlock.Head{}
	for _, v := range f.chains[object] {
		given[v.Head()] = v
	}
	for verdict, err := range history {
		if errors.As(err, new(*ledgerlock.DroppedError)) || errors.As(err, new(*ledgerlock.MissingError)) {
			continue
		} else if err != nil {
			return err
		}
		head = verdict.Receipt.Head()
		if v, ok := given[head]; !ok || v.Deleted != verdict.Receipt.Deleted || v.Author != verdict.Author || v.ID != (ledgerlock.ID{}) && v.ID != verdict.ID {
			return fmt.Errorf("a follower has %+v for version %d of %q", v, head.Version, object)
		}
	}
	if last := f.last(object); last.Head() != head {
		return fmt.Errorf("a follower ends at version %d of %q, whose head is %d", last.Version, object, head.Version)
	}
	return nil
}
