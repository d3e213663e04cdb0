package health_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestSlowNodeGivesWayToBusyPeers(t *testing.T) {
	const election, own, peers = 300 * time.Millisecond, 300 * time.Millisecond, 50 * time.Millisecond
	judge := health.New(election)
	for now := time.Duration(0); now < time.Minute; now += election / health.IntervalsPerElection {
		judge.Hear(2, &pb.HealthReport{WriteUs: peers.Microseconds(), LastWriteUs: peers.Microseconds()}, now)
		judge.Hear(3, &pb.HealthReport{WriteUs: peers.Microseconds(), LastWriteUs: peers.Microseconds()}, now)
		judge.Observe(now, health.Sample{Write: own, Sync: own}, []health.Peer{{ID: 2}, {ID: 3}}, nil)
	}
	var broken error
	if !judge.Own().Slow {
		broken = errors.New("after a minute, a node whose writes take six times as long as its peers' does not give way")
	}
	known.Issue(t, "slow-node-keeps-its-shards", broken)
}
