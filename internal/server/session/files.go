package session

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// An idle store keeps eight files open, and one that writes or copies tables has a few more.
	filesOfReplica = 12
	// filesOfNode is for the cache of open tables, the log, the anchors, the monitor and the event loops.
	filesOfNode = 320
	// filesOfPeer is for the links that this node opens to another.
	filesOfPeer = 4
)

// reserveFiles keeps clients from taking the files that the node's replicas need. A store or a log that can't open one stops the node.
func (s *Set) reserveFiles(m *pb.ClusterMap) {
	replicas := 0
	for _, shard := range m.Shards {
		if slices.ContainsFunc(shard.Members, func(member *pb.Member) bool { return member.Node == s.ID }) {
			replicas++
		}
	}
	files := filesOfNode + filesOfReplica*replicas + filesOfPeer*len(m.Nodes)
	if s.reserved.Swap(int64(files)) != int64(files) && !s.listener.ReserveFiles(files) {
		s.Logger.Warn("the limit on open files leaves room for hardly any clients: raise it, or add nodes", "replicas", replicas, "files", files)
	}
}
