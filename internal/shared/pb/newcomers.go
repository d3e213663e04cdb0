package deploy

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An idle client without a connection hears of new nodes only when it checks in, with a node that it knows.
// So the last of the older nodes stays until every such client has had time for that.

// newcomersValue names the map's value with the first ID of the latest run of additions, and the time of its last.
const newcomersValue = "nodes/newcomers"

// newcomers returns the lowest ID that a client may not have heard of, and for how much longer.
func newcomers(m *pb.ClusterMap, now time.Time) (first uint32, left time.Duration) {
	data := m.Value(newcomersValue)
	if len(data) != 12 {
		return 0, 0
	}
	since := now.Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(data[4:])))).Abs() // A time far ahead is from a clock that was wrong.
	return binary.BigEndian.Uint32(data), max(link.ChecksInWithin(slices.ContainsFunc(m.Nodes, mayHaveDistantClients))-since, 0)
}

func mayHaveDistantClients(node *pb.NodeInfo) bool {
	address, err := netip.ParseAddrPort(node.Address)
	return err != nil || !address.Addr().IsLoopback()
}

// NoteNewcomer returns the value that goes with the addition of a node to a map.
func NoteNewcomer(m *pb.ClusterMap, now time.Time) *pb.Value {
	first, left := newcomers(m, now)
	if left == 0 {
		first = uint32(len(m.Nodes) + len(m.FormerNodes) + 1)
	}
	return &pb.Value{Name: newcomersValue, Data: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, first), uint64(now.UnixMilli()))}
}

// staysForNewcomers is MustStay for the sake of those clients.
func staysForNewcomers(m *pb.ClusterMap, id uint32, now time.Time) time.Duration {
	first, left := newcomers(m, now)
	if id >= first || slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return n.Id < first && n.Id != id && !n.Leaving }) {
		return 0
	}
	return left
}
