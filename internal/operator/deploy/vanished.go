package deploy

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The idle clients of a node that has vanished hear of no change until they notice that, and dial a node that they know.
// So for that long after such a node's removal has begun, the oldest of the others stays. They are the most likely to know that one.

const (
	// vanishedAt names the map's value with the time of the last such removal, in Unix milliseconds.
	vanishedAt = "nodes/vanished-at"
	// timeToNotice covers a client's keep-alives on a near link, its pause, and its dials.
	timeToNotice = 40 * time.Second
)

// PrepareRemoval returns how long a node must stay for the sake of such clients. If it has vanished itself, that is noted in the map.
// It never stands in the way of a removal: if the cluster can't say or note these things, nothing waits.
func (r *Resizer) PrepareRemoval(ctx context.Context, m *pb.ClusterMap, name string) time.Duration {
	node := m.NodeNamed(name)
	if node == nil || node.Leaving {
		return 0
	}
	status, err := r.pool.ClusterStatus(ctx)
	now, known := r.pool.Now()
	if err != nil || !known {
		return 0
	}
	if pb.ByID(status.Nodes, node.Id).GetClockMs() == 0 {
		_, _ = r.Change(ctx, &pb.MapChange{Values: []*pb.Value{vanished(now)}})
		return 0
	}
	return mustStay(m, node.Id, now)
}

func vanished(now time.Time) *pb.Value {
	return &pb.Value{Name: vanishedAt, Data: binary.AppendVarint(nil, now.UnixMilli())}
}

// mustStay is PrepareRemoval for a node that answers.
func mustStay(m *pb.ClusterMap, id uint32, now time.Time) time.Duration {
	at, _ := binary.Varint(m.Value(vanishedAt))
	since := now.Sub(time.UnixMilli(at)).Abs() // A time far ahead is from a clock that was wrong.
	if slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return n.Id < id && !n.Leaving }) {
		return 0
	}
	return max(timeToNotice-since, 0)
}
