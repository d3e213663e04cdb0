package control

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNewAddressesTakeEffectOnceAndUndoNothing(t *testing.T) {
	m := &pb.ClusterMap{
		Settings: DefaultSettings(), Nodes: []*pb.NodeInfo{{Id: 1, Name: "n1", Address: "a"}, {Id: 2, Name: "n2", Address: "b"}},
		Anchors: []*pb.AnchorInfo{{Name: "anchor", Address: "c"}},
	}
	m.Shards = Place(m.Nodes, 1, 1)
	where := func() string { return fmt.Sprint(m.Nodes[0].Address, m.Nodes[1].Address, m.Anchors[0].Address) }
	move := &pb.MapChange{Readdress: pb.Addresses{{Name: "n1", Address: "b", Moves: 1}, {Name: "n2", Address: "a", Moves: 1}, {Name: "anchor", Address: "d", Moves: 1}}}
	edition := m.NodesEdition()
	m = must.Get(Changed(m, move))
	must.Equal(t, where(), "bad")
	must.Equal(t, m.NodesEdition() > edition, true)

	m = must.Get(Changed(m, &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "anchor", Address: "c"}}}))
	must.Equal(t, must.Get(Changed(m, move)), m)
	_, err := Changed(m, &pb.MapChange{Readdress: pb.Addresses{{Name: "n1", Address: "c", Moves: 2}}})
	must.Fail(t, err, "is the address of anchor")
}
