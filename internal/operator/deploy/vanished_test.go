package deploy

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOldestNodeStaysForTheClientsOfOneThatHasVanished(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	m := &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1, Leaving: true}, {Id: 2}, {Id: 3}}}
	must.Equal(t, MustStay(m, 2, now), 0)
	m.Values = []*pb.Value{vanished(now)}
	must.Equal(t, MustStay(m, 2, now.Add(time.Second)), timeToNotice-time.Second)
	must.Equal(t, MustStay(m, 3, now), 0)
	must.Equal(t, MustStay(m, 2, now.Add(time.Minute)), 0)
	must.Equal(t, MustStay(m, 2, now.Add(-time.Hour)), 0)
}
