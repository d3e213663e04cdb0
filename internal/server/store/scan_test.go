package store_test

import (
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAScanGivesEachRecordOnceWhereverItIs(t *testing.T) {
	r := newRig(t, 0)
	r.apply(5)
	r.checkpoint()
	r.apply(8)
	write := r.Checkpoint()
	r.apply(12)
	want := slices.DeleteFunc(slices.Concat(history[:12]...), func(s step) bool { return s.Kind == proof.State }) // The last entry may be half applied.
	for round, size := range []int{1, 5000, 1 << 20, 1, 1 << 20} {
		if round == 3 {
			must.Do(write())
		}
		var got []step
		for next := uint64(0); next < r.End(); {
			var found []*pb.RecordPage_Record
			next = must.Get(r.Scan(next, r.End(), size, func(e *store.Encoded) {
				must.Equal(t, e.Object, must.Get(proof.ParseBody(e.Statement)).Object)
				found = append(found, &pb.RecordPage_Record{Position: e.Position, Statement: e.Statement})
			}))
			if len(found) > 20 { // A page may end within a row.
				found, next = found[:20], found[20].Position
			}
			page := make([]step, len(found))
			for i := range found {
				page[i].Statement = must.Get(proof.ParseBody(found[i].Statement))
			}
			must.Do(r.Requests(found, func(i int, request []byte, err error) error {
				page[i].request = string(request)
				return err
			}))
			got = append(got, page...)
		}
		must.Equal(t, slices.Equal(got, want), true)
	}
}
