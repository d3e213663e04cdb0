package shard

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/server/route"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// leadsAll tells the router of node 1 that it leads every group.
type leadsAll struct {
	route.Replicas
	route.Local
}

func (l leadsAll) NewLocal(*route.Group) route.Local { return l }
func (leadsAll) NewBatch() route.Batch               { return nil }
func (leadsAll) Leader() uint32                      { return 1 }
func (leadsAll) SplitChild() uint32                  { return 0 }

func TestANewEpochIsReleasedOnlyOnceItsLeaderHasAnchoredThatMap(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		m := r.Map()
		m.Shard(2).Loss = &pb.Loss{Epoch: 1, Shard: 1}
		m.Values = []*pb.Value{{Name: fmt.Sprint(pb.ReleasePrefix, 2), Data: must.Get((&pb.Release{Epoch: 1}).MarshalVT())}}
		router, log := route.New(r.Env, frontend.DefaultLimits.Node, nil, r.Loops.NewCall), anchoredlog.New(r.Runtime, nil, nil)
		router.Attach(m, leadsAll{})
		state := must.Get(store.Open(storetest.Config(vfs.NewMem())))
		defer state.Close()
		heir := &Shard{Group: router.Group(2), set: &Set{Config: Config{Env: r.Env, Log: log}}}
		heir.ledger.Store(must.Get(ledger.Open(m.Shard(2), state, nil)))

		ended, cancel := context.WithCancel(t.Context())
		cancel() // So the log only takes note of what the anchors hold.
		must.Do(log.Run(ended, nil, &pb.Record{Version: new(pb.Stamp), MapVersion: m.Version - 1}))
		must.Equal(t, heir.release(), nil)
		must.Do(log.Run(ended, nil, &pb.Record{Version: new(pb.Stamp), MapVersion: m.Version}))
		must.Equal(t, heir.release().GetRelease().GetEpoch(), 1)
	})
}
