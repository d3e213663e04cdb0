package store_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// count returns the numbers of records and of contents that the store would send to an empty one.
func (r *rig) count() (records, contents int) {
	snapshot := must.Get(r.Snapshot(0))
	defer snapshot.Close()
	for !snapshot.Done() {
		for _, row := range must.Get(snapshot.Next(1 << 20)) {
			if row.Key[0] == 'c' {
				contents++
			}
			for in := wal.NewCursor(row.Value); row.Key[0] == 'r' && in.More(); {
				if in.Number(); len(in.Sized()) > 0 {
					records++
				}
			}
		}
	}
	return records, contents
}

func (r *rig) entry(change func()) {
	r.applied = max(r.applied, r.Stored().Index) + 1
	r.Begin(store.Point{Index: r.applied, Term: 1})
	change()
}

// retainFrom drops the history before an entry, as far as its IDs are below a floor.
func (r *rig) retainFrom(horizon uint64, floor byte) {
	r.entry(func() { r.Retain(store.Retention{Horizon: horizon, Floor: proof.ID{floor}}) })
}

// kept counts what must stay of the history: the records, and the contents.
func kept(horizon uint64, floor byte) (records, contents int) {
	last := map[string]proof.ID{}
	for index, steps := range history {
		for _, s := range steps {
			young := s.ID[0] >= floor || uint64(index) >= horizon
			if s.Kind != proof.State && young {
				records++
			}
			if s.Kind == proof.Receipt && uint64(index) >= horizon {
				contents++
			} else if s.Kind == proof.Receipt {
				last[s.Object] = s.ID
			}
		}
	}
	for _, id := range last {
		if contents++; id[0] < floor {
			records++
		}
	}
	return records, contents
}

func (r *rig) hasOnly(horizon uint64, floor byte) {
	r.t.Helper()
	records, contents := r.count()
	wantRecords, wantContents := kept(horizon, floor)
	must.Equal(r.t, [...]int{records, contents}, [...]int{wantRecords, wantContents})
}

func TestCollectionLeavesExactlyWhatIsKept(t *testing.T) {
	r, behind := newRig(t, 0), newRig(t, 0)
	for index := range uint64(12) {
		r.apply(index + 1)
		r.checkpoint()
	}
	behind.apply(3)
	behind.checkpoint()
	r.retainFrom(6, 5)
	r.checkpoint()
	r.hasOnly(6, 5)
	r.retainFrom(12, ids+1)
	r.checkpoint()
	r.hasOnly(12, ids+1)

	// It never sees the receipts that replaced its heads.
	must.Equal(t, behind.copyFrom(r, 1000), true)
	for _, s := range history[12] {
		must.Equal(t, must.Get(behind.ByVersion(s.Object, 1)).Kind, 0)
	}
	behind.retainFrom(15, ids+1)
	behind.checkpoint()
	behind.hasOnly(15, ids+1)
	must.Equal(t, len(must.Get(behind.logDir.List())), 1)
}

func TestNothingIsDroppedBeforeItsFloorIsDurable(t *testing.T) {
	r := newRig(t, 0)
	r.apply(11)
	r.checkpoint()
	r.apply(12)
	write := r.Checkpoint()
	r.retainFrom(13, ids+1)
	must.Do(write())
	r.restart()
	r.holds(12)
}

func TestARefusalGoesOnceItsIDHasALaterRecord(t *testing.T) {
	r := newRig(t, 0)
	st := proof.Statement{Kind: proof.Refusal, Reason: proof.HeadMoved, Object: "object", ID: proof.ID{1}}
	attempt := func() {
		r.entry(func() {
			st.Attempt++
			r.Supersede(new(must.Get(r.ByID(st.Object, st.ID))))
			must.Do(r.Record(&st, store.Request{}))
		})
	}
	holds := func(attempt uint32) {
		t.Helper()
		records, _ := r.count()
		must.Equal(t, records, 1)
		must.Equal(t, must.Get(r.ByID(st.Object, st.ID)).Attempt, attempt)
	}
	attempt()
	attempt()
	write := r.Checkpoint()
	attempt() // which is not durable yet
	must.Do(write())
	records, _ := r.count()
	must.Equal(t, records, 1)
	st.Kind = proof.Closure
	attempt()
	r.checkpoint()
	holds(4)
}
