package deploy

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheLastOlderNodeStaysUntilIdleClientsHaveHeardOfTheNewcomers(t *testing.T) {
	for address, wait := range map[string]time.Duration{"node:7400": link.ChecksInWithin(true), "127.0.0.1:7400": link.ChecksInWithin(false)} {
		now := time.UnixMilli(1_800_000_000_000)
		m := &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1, Address: address}, {Id: 2, Address: address}}}
		m.Values = m.ReachLevel(pb.Level4).Values
		level := m.UseLevel(pb.Level4).Values[0]
		add := func(after time.Duration) {
			now = now.Add(after)
			m.Values = []*pb.Value{level, NoteNewcomer(m, now)}
			m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: uint32(len(m.Nodes) + 1), Address: address})
		}
		must.Equal(t, MustStay(m, 1, now), 0)
		add(0)
		add(time.Second)
		must.Equal(t, MustStay(m, 1, now), 0)
		m.Nodes[0].Leaving = true
		must.Equal(t, MustStay(m, 2, now.Add(time.Second)), wait-time.Second)
		must.Equal(t, MustStay(m, 3, now), 0)
		must.Equal(t, MustStay(m, 2, now.Add(wait)), 0)
		add(wait) // Clients know the third and the fourth by now.
		must.Equal(t, MustStay(m, 2, now), 0)
	}
}

func TestTheLastNodeAtItsOldAddressStaysUntilIdleClientsHaveHeardOfAMove(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	m := &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1, MovedMs: now.Add(-time.Minute).UnixMilli()}, {Id: 2}, {Id: 3}}}
	must.Equal(t, MustStay(m, 3, now), 0)
	m.Nodes[1].MovedMs = now.UnixMilli()
	must.Equal(t, MustStay(m, 3, now), link.ChecksInWithin(true)-time.Minute)
}
