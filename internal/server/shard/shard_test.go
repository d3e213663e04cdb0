package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASplitWaitsForMostReplicasAndAWhileForTheRest(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		parent, members := &Shard{set: &Set{Config: Config{Env: r.Env}}}, r.Map().Shard(2).Members
		waits := func(member int) bool {
			r.Sleep(r.Election)
			return parent.splitNotReady(&pb.Split{Child: 2, Ready: members[member].Replica})
		}
		for range 2 * stragglersGet {
			must.Equal(t, waits(0), true)
		}
		for i := range stragglersGet {
			must.Equal(t, waits(1-i%2), true)
		}
		waits(1)
		must.Equal(t, waits(0), false)

		r.Sleep(readyFor * r.Election)
		must.Equal(t, fmt.Sprint(waits(0), waits(1), waits(2)), "true true true")
		quickly := func(member int) bool {
			return parent.splitNotReady(&pb.Split{Child: 2, Ready: members[member].Replica})
		}
		must.Equal(t, fmt.Sprint(quickly(0), quickly(1)), "true false")
	})
}

// A replica reports once for each round of its copy, and each round needs a dial.
func TestASplitGoesOnWithoutADeadReplicaThoughAnotherReportsSeldom(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		parent, members := &Shard{set: &Set{Config: Config{Env: r.Env}}}, r.Map().Shard(2).Members
		waits := func(member int) bool {
			return parent.splitNotReady(&pb.Split{Child: 2, Ready: members[member].Replica})
		}
		for i := range 4 * stragglersGet {
			if r.Sleep(r.Election); !waits(0) || i%(readyFor+2) == 0 && !waits(1) {
				must.Equal(t, i >= stragglersGet, true)
				return
			}
		}
		t.Error("the split waits for ever")
	})
}

func TestTheSlowClockNeverRunsAheadOfTheWallClock(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		clock, vouched := slowClock{at: r.Runtime.Elapsed()}, r.Runtime.Now().Add(-time.Hour).UnixMilli()
		must.Equal(t, clock.read(r.Runtime, vouched), vouched)
		r.Sleep(time.Minute)
		must.Equal(t, (clock.read(r.Runtime, 0)-vouched+500)/1000, 60)
		must.Equal(t, clock.read(r.Runtime, 2*vouched), r.Runtime.Now().UnixMilli())
	})
}

func TestARecentHeadAnswersOnlyAReadOfThatVersion(t *testing.T) {
	read := func(version proof.Version) *call.Call {
		c := &call.Call{Request: &pb.Request{Object: "config"}, Reply: &pb.Reply{Proofs: []*pb.Proof{{}}}}
		c.Request.Call = &pb.Request_Read{Read: &pb.Read{Contents: true}}
		c.Result.Object.Head.Version = version
		return c
	}
	var recent recentHeads
	first := read(1)
	must.Equal(t, recent.complete(first), false)
	first.Reply.Proofs, first.Reply.Contents = append(first.Reply.Proofs, &pb.Proof{Statement: []byte("receipt")}), []*pb.Sealed{{}}
	recent.note(first)
	again := read(1)
	must.Equal(t, recent.complete(again), true)
	must.Equal(t, string(again.Reply.Proofs[1].Statement), "receipt")
	must.Equal(t, recent.complete(read(2)), false)
}
