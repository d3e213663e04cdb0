package pb

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"
)

// An idle client without a connection hears of new nodes and new addresses only when it checks in, at an address that it knows.
// So the last node at such an address stays there until every such client has had time for that.

// newcomersValue names the map's value with the first ID of the latest run of additions, and the time of its last.
const newcomersValue = "nodes/newcomers"

// MayHaveDistantClients is false for a cluster that is wholly on loopback.
func (m *ClusterMap) MayHaveDistantClients() bool {
	return slices.ContainsFunc(m.GetNodes(), func(node *NodeInfo) bool {
		address, err := netip.ParseAddrPort(node.Address)
		return err != nil || !address.Addr().IsLoopback()
	})
}

// News tells which of a map's nodes an idle client may not know how to reach, at some time.
type News struct {
	Map *ClusterMap
	Now time.Time
	// HeardWithin is the time in which every idle client checks in.
	HeardWithin time.Duration
}

// left returns how much longer a client may not have heard of an event. A time far ahead is from a clock that was wrong.
func (n News) left(atMillis int64) time.Duration {
	return max(n.HeardWithin-n.Now.Sub(time.UnixMilli(atMillis)).Abs(), 0)
}

// newcomers returns the lowest ID that a client may not have heard of, and for how much longer.
func (n News) newcomers() (first uint32, left time.Duration) {
	data := n.Map.Value(newcomersValue)
	if len(data) != 12 {
		return 0, 0
	}
	return binary.BigEndian.Uint32(data), n.left(int64(binary.BigEndian.Uint64(data[4:])))
}

// NoteNewcomer returns the value that goes with the addition of a node to the map.
func (n News) NoteNewcomer() *Value {
	first, left := n.newcomers()
	if left == 0 {
		first = uint32(len(n.Map.Nodes) + len(n.Map.FormerNodes) + 1)
	}
	return &Value{Name: newcomersValue, Data: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, first), uint64(n.Now.UnixMilli()))}
}

// unknownFor returns how much longer a client may lack a node's address.
func (n News) unknownFor(node *NodeInfo) time.Duration {
	first, left := n.newcomers()
	if node.Id < first {
		left = 0
	}
	return max(left, n.left(node.MovedMs))
}

// MustStay returns how much longer a node's address may be the only one that some client has.
func (n News) MustStay(id uint32) (wait time.Duration) {
	if node := n.Map.Node(id); node == nil || n.unknownFor(node) > 0 {
		return 0
	}
	for _, other := range n.Map.Nodes {
		if other.Id == id || other.Leaving {
			continue
		}
		unknown := n.unknownFor(other)
		if unknown == 0 {
			return 0
		}
		wait = min(cmp.Or(wait, unknown), unknown)
	}
	return wait
}
