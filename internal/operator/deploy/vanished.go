package deploy

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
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

// PrepareRemoval returns how long a node must stay for the sake of idle clients. If it has vanished itself, that is noted in the map.
// It never stands in the way of a removal: if the cluster can't say or note these things, nothing waits.
// It also returns the root keys that its folder may hold, of which some may not be in use yet.
func (r *Resizer) PrepareRemoval(ctx context.Context, m *pb.ClusterMap, name string) (_ time.Duration, _ *pb.RemovedFolder, runs bool) {
	node := m.NodeNamed(name)
	if node == nil {
		return 0, nil, false
	}
	status, err := manage.ClusterStatus(ctx, r.pool)
	now, known := r.pool.Now()
	if err != nil || !known {
		return 0, nil, false
	}
	report := pb.ByID(status.Nodes, node.Id)
	if report.GetClockMs() == 0 {
		if node.Leaving {
			return 0, nil, false
		}
		_, _ = r.Change(ctx, &pb.MapChange{Values: []*pb.Value{vanished(now)}})
		return 0, anyNodesFolder(status), false
	}
	folder := &pb.RemovedFolder{RootKeys: report.Identity.GetRootKeys()}
	if node.Leaving {
		return 0, folder, true
	}
	return MustStay(m, node.Id, now), folder, true
}

// anyNodesFolder stands for the folder of a node that can't say which root keys it has. It may have any that another has.
func anyNodesFolder(status *pb.ClusterStatus) (folder *pb.RemovedFolder) {
	for _, n := range status.Nodes {
		folder = folder.With(&pb.RemovedFolder{RootKeys: n.Identity.GetRootKeys()})
	}
	return folder
}

// RootKeyChangedSince reports whether the cluster has recorded the root keys of a removed node, and now uses another.
func (r *Resizer) RootKeyChangedSince(ctx context.Context, name string) (bool, error) {
	status, err := manage.CurrentStatus(ctx, r.pool)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(status.Map.FormerNodes, func(n *pb.NodeInfo) bool {
		return n.Name == name && n.Folder != nil && status.Keyring != nil && !n.Folder.Holds(status.Keyring.Root)
	}), nil
}

func vanished(now time.Time) *pb.Value {
	return &pb.Value{Name: vanishedAt, Data: binary.AppendVarint(nil, now.UnixMilli())}
}

// MustStay is PrepareRemoval for a node that answers.
func MustStay(m *pb.ClusterMap, id uint32, now time.Time) time.Duration {
	return max(staysForVanished(m, id, now), newsIn(m, now).MustStay(id))
}

// NoteNewcomer returns the value that goes with the addition of a node to a map.
func NoteNewcomer(m *pb.ClusterMap, now time.Time) *pb.Value { return newsIn(m, now).NoteNewcomer() }

func newsIn(m *pb.ClusterMap, now time.Time) pb.News {
	return pb.News{Map: m, Now: now, HeardWithin: link.ChecksInWithin(m.MayHaveDistantClients())}
}

func staysForVanished(m *pb.ClusterMap, id uint32, now time.Time) time.Duration {
	at, _ := binary.Varint(m.Value(vanishedAt))
	since := now.Sub(time.UnixMilli(at)).Abs() // A time far ahead is from a clock that was wrong.
	if slices.ContainsFunc(m.Nodes, func(n *pb.NodeInfo) bool { return n.Id < id && !n.Leaving }) {
		return 0
	}
	return max(timeToNotice-since, 0)
}
