package store_test

import (
	"errors"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A peer that has gone on may have dropped a refusal which this store still has to find.
func TestDamagedRecordsAreMendedOnlyWithARowThatLacksNothing(t *testing.T) {
	for _, superseded := range []bool{false, true} {
		own, peer := newRig(t, 0), newRig(t, 0)
		for _, r := range []*rig{own, peer} {
			r.entry(r.MarkComplete)
			r.decide(proof.Refusal, 7)
			r.checkpoint()
		}
		row := own.copied().Rows[0]
		if peer.decide(proof.Closure, 8); superseded {
			peer.decide(proof.Closure, 7)
		}
		peer.checkpoint()
		own.damageRow(string(row.Value))
		own.restart()
		_, err := own.ByID("o", proof.ID{7})
		damage, named := errors.AsType[*store.RecordError](err)
		if !named {
			t.Fatalf("a look-up gives %v", err)
		}

		snapshot := must.Get(peer.Snapshot(0))
		snapshot.Skip(damage.ToBorrow())
		frame := &pb.Transfer{Rows: must.Get(snapshot.Next(math.MaxInt32)), Progress: snapshot.Progress()}
		must.Equal(t, must.Get(own.MendRecords(damage, &pb.Offer{StoreIndex: snapshot.Index, Kept: snapshot.Kept()}, frame)), !superseded)
		snapshot.Close()
		found, err := own.ByID("o", proof.ID{7})
		must.Equal(t, superseded && store.IsDamage(err) || !superseded && found.Kind == proof.Refusal, true)
	}
}
