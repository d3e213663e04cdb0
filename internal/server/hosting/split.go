package hosting

import (
	"encoding/json"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A map that has dropped the child of a cancelled split no longer says what that shard was. So for as long as a split is under way,
// a note beside the log says so, and a node that stops before it has deleted the child's store can still delete it.

// childNote is such a note.
type childNote struct {
	Parent uint32 `json:"parent"`
	Epoch  uint32 `json:"epoch"` // This is that of the cluster's latest loss when the note was written.
}

func childFile(store string) string { return "0-child-" + store }

// splitCancelled reports whether a map has dropped a child with no loss accepted since, which is the only other reason to drop one.
func splitCancelled(m *pb.ClusterMap, child *pb.ShardInfo) bool {
	return child.Unborn && m.Shard(child.Id) == nil && m.Shard(child.Parent) != nil &&
		!slices.ContainsFunc(m.Shards, func(s *pb.ShardInfo) bool { return s.Loss != nil && s.Id > child.Id })
}

// noteChild writes the note of a replica that a split is making, or removes it once the split has ended. Without one, a store is only kept longer.
func (h *Host) noteChild(p *pb.Promise) {
	m, name := h.Map(), childFile(storeName(p))
	switch info := m.Shard(p.Shard); {
	case info.GetUnborn():
		epoch, _ := control.LatestLoss(m)
		data, _ := json.Marshal(childNote{info.Parent, epoch}) // It has only numbers.
		if err := host.WriteFile(h.LogDir, name, data); err != nil {
			h.Logger.Warn("cannot note that a split is under way", "shard", p.Shard, "error", err)
		}
	case info.GetParent() != 0:
		_ = h.LogDir.Remove(name) // Most have none.
	}
}

// notedAsCancelled reports whether a store has a note, and its split has been cancelled since.
func (h *Host) notedAsCancelled(m *pb.ClusterMap, shard uint32, store string) bool {
	var note childNote
	data, err := host.ReadFile(h.LogDir, childFile(store))
	epoch, _ := control.LatestLoss(m)
	return err == nil && json.Unmarshal(data, &note) == nil && note.Epoch == epoch &&
		splitCancelled(m, &pb.ShardInfo{Id: shard, Parent: note.Parent, Unborn: true})
}
