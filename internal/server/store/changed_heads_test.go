package store_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var wholeRange = &pb.ShardInfo{Id: 2, Last: math.MaxUint64}

// cutRows returns the heads and values of a cut, and in how many small frames it has read them.
func (r *rig) cutRows(since uint64, child *pb.ShardInfo) (rows string, frames int) {
	cut := must.Get(r.Cut(since, child))
	defer cut.Close()
	cut.SkipToNamed()
	for ; !cut.Done(); frames++ {
		for _, row := range must.Get(cut.Next(1 << 10)) {
			rows += fmt.Sprintf("%q %q\n", row.Key, row.Value)
		}
	}
	return rows, frames
}

func TestAChildsCutHasEveryChangedHeadWhateverTheStoreRemembers(t *testing.T) {
	for cutEvery := uint64(1); cutEvery < uint64(len(history)); cutEvery += 3 {
		r := newRig(t, 0)
		for through := uint64(1); through < uint64(len(history)); through++ {
			r.apply(through)
			r.checkpoint()
			for since := uint64(0); through%cutEvery == 0 && since <= through; since++ {
				got, _ := r.cutRows(since, wholeRange)
				want, _ := r.cutRows(since, nil)
				must.Equal(t, got, want)
			}
		}
	}
}

func TestALaterRoundOfASplitReadsOnlyTheChangedHeads(t *testing.T) {
	r := newRig(t, 0)
	fence := func(index uint64, objects int) {
		r.Begin(store.Point{Index: index, Term: 1})
		for i := range objects {
			must.Do(r.SetFence(fmt.Sprint("object-", i), proof.Writer{Number: index}))
		}
		must.Do(r.Checkpoint()())
	}
	fence(1, 10_000)
	r.cutRows(0, wholeRange)
	fence(2, 3)
	want, scanned := r.cutRows(1, nil)
	got, frames := r.cutRows(1, wholeRange)
	must.Equal(t, got, want)
	if frames > 5 || scanned < 100 {
		t.Errorf("the round took %d frames, and reading all heads takes %d", frames, scanned)
	}
}
