package hosting

import (
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// evidenceIn summarizes what the node's log held at its start.
func evidenceIn(logs map[uint32]*wal.Record) *pb.NodeEvidence {
	e := new(pb.NodeEvidence)
	for _, shard := range slices.Sorted(maps.Keys(logs)) {
		p := logs[shard].Promise
		e.Incarnation = max(e.Incarnation, p.GetStamp().GetIncarnation())
		e.Logs = append(e.Logs, &pb.NodeEvidence_Log{Shard: shard, Committed: p.GetCommit(), Last: p.GetLastIndex(), TimeMs: replica.LatestTime(logs[shard].Entries)})
	}
	return e
}

// DescribeDisk adds how far the node has come, which its anchors can't be behind: by its replicas if those run, and otherwise by its disk.
func (h *Host) DescribeDisk(e *pb.NodeEvidence) {
	atStart := h.evidence.Load()
	if e.Incarnation = atStart.GetIncarnation(); !h.joined.Load() {
		e.Logs = atStart.GetLogs()
		return
	}
	for g := range h.Shards.All() {
		if r := g.Replica(); r != nil {
			status := r.Status()
			e.Logs = append(e.Logs, &pb.NodeEvidence_Log{Shard: g.Id, Committed: status.Applied, Last: status.Last})
		}
	}
}
