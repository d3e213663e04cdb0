package anchor_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestTheAnchorsOfALostSiteCostANewNodeOneTimeOut(t *testing.T) {
	r := newWarmRig(t, 9)
	for _, s := range r.anchors[:3] {
		s.process.Pause()
	}
	began := r.Now()
	r.as(leaderID, func(p *machine.Process, _ anchoradmin.Caller) {
		must.Do(anchor.Introduce(p.Context(), anchor.SetConfig{Runtime: p, Network: p, Anchors: r.cluster.Anchors, Budget: 1, Timeout: time.Second}))
	})
	must.Equal(t, (r.Now() - began).Round(time.Second), time.Second)
}

func TestAnAnchorIsNotSlowForTheSilenceOfTheOneThatItReplaces(t *testing.T) {
	const election = 300 * time.Millisecond
	r := newWarmRig(t, 3)
	n := r.start().joinsWith(1)
	isSlow := func() bool {
		for range 10 {
			must.Equal(t, n.stores(2), true)
			r.RunFor(election / 3)
			n.set.Sample(election)
		}
		status := new(pb.NodeStatus)
		n.set.Describe(status)
		n.set.DescribeSpeed(status, election)
		return status.Anchors[0].Slowness != nil
	}
	must.Equal(t, isSlow(), false)
	r.anchors[0].process.Pause()
	must.Equal(t, isSlow(), true)
	r.become(warm, r.successor(0))
	n.set.Move(r.cluster.Anchors)
	must.Equal(t, isSlow(), false)
}
