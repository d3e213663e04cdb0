package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Restored returns the first map of a cluster that goes on from a backup, on the machines of a new cluster's map.
// Every shard starts a new epoch from its part. The old nodes and anchors have no place in it.
// It has only a least date. Its nodes take the real one when they first serve.
func Restored(b *pb.Backup, machines *pb.ClusterMap, now time.Time) (*pb.ClusterMap, error) {
	old := b.Map
	// A date never falls, so one from a fast clock would outlast it. This one is only a least date, and the nodes raise it to
	// the cluster's time. Earlier releases dated a backup by the admin's clock, which may have been fast too.
	least := min(b.TakenMs, now.UnixMilli())
	m := &pb.ClusterMap{Version: old.Version + 1, Anchors: machines.Anchors, Settings: old.Settings.CloneVT(), Values: slices.Clone(old.Values)}
	for _, n := range slices.Concat(old.FormerNodes, old.Nodes) {
		m.FormerNodes = append(m.FormerNodes, &pb.NodeInfo{Id: n.Id, Name: n.Name, Folder: n.Folder})
	}
	for i, n := range machines.Nodes {
		m.Nodes = append(m.Nodes, n.CloneVT())
		m.Nodes[i].Id = uint32(len(m.FormerNodes) + i + 1)
		if m.Removed(n.Name) {
			return nil, errOldName(n.Name)
		}
	}
	for _, a := range m.Anchors {
		if old.Anchor(a.Name) != nil {
			return nil, errOldName(a.Name)
		}
	}
	latest, floor := control.LatestLoss(old)
	s := m.Settings
	s.Provisional, s.LeastGeneration = true, max(b.KeyGeneration, s.LeastGeneration)+ledger.GenerationGap
	date := ledger.Dated(max(ledger.EpochAt(least), latest+1))
	control.Redate(m, date)
	s.AnchorBudget, s.Replicas, s.RetentionSetMs = machines.Settings.AnchorBudget, machines.Settings.Replicas, now.UnixMilli()
	s.Development, s.LeaderZone = machines.Settings.Development, machines.Settings.LeaderZone
	release := &pb.Release{Epoch: s.FirstEpoch, FloorMs: max(date.FloorMs, ledger.FloorPast(least, floor), old.IDCeiling()+1), KeyGeneration: s.LeastGeneration}

	m.Shards = control.Place(m.Nodes, len(b.Parts), int(s.Replicas))
	for i, part := range b.Parts {
		shard := m.Shards[i+1]
		shard.Id, shard.First, shard.Last = control.NextShard(old)+uint32(i), part.Shard.First, part.Shard.Last
		shard.Loss = lossOf(part, s.FirstEpoch, part.Shard.Id)
		m.Values = append(m.Values, control.ReleaseValue(shard.Id, release))
	}
	m.Values = slices.DeleteFunc(m.Values, func(v *pb.Value) bool {
		return v.Name == control.FirstRootName || v.Name == control.FirstIssuerName || pb.NamesPlace(v)
	})
	if old.ServesClients() { // The seeds may hold this level's doubts. An older map needs the control group's migrations to get there.
		m.Values = register.With(m.Values, pb.LevelValues(pb.Level))
	}
	if b.RootKey != "" {
		m.Values = append(m.Values, &pb.Value{Name: control.FirstRootName, Data: []byte(b.RootKey)})
	}
	slices.SortFunc(m.Values, func(a, b *pb.Value) int { return strings.Compare(a.Name, b.Name) })
	if err := CheckWhole(b); err != nil {
		return nil, err
	}
	return m, nil
}

// CheckWhole makes sure that a backup's parts cover every hash.
func CheckWhole(b *pb.Backup) error {
	var next uint64
	for _, part := range b.Parts {
		if part.Shard.GetFirst() != next {
			break
		}
		if next = part.Shard.GetLast() + 1; next == 0 {
			return nil
		}
	}
	return errors.New("the backup is not of every shard")
}

func errOldName(name string) error {
	return fmt.Errorf("the old cluster had a machine named %q, and a restored cluster needs new identities", name)
}
