package replica

import (
	"log/slog"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// proposesFor reports whether the only voter of a group, whose log has followed version 5, adds the learner of a version.
func proposesFor(version uint64) bool {
	storage := raft.NewMemoryStorage()
	must.Do(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}},
	}}))
	shard := &pb.ShardInfo{Version: version, Members: []*pb.Member{{Replica: 1, Node: 1}, {Replica: pb.ReplicaID(version, 2), Node: 2, Joining: true}}}
	m := &member{Replica: &Replica{id: 1, Config: Config{Shard: func() *pb.ShardInfo { return shard }}}}
	m.raft = must.Get(raft.NewRawNode(&raft.Config{
		ID: 1, Storage: storage, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, Logger: raftLogger{slog.New(slog.DiscardHandler)},
	}))
	must.Do(m.raft.Campaign())
	m.raft.Advance(m.raft.Ready())
	m.members, m.term = &pb.Members{Version: 5, Voters: []uint64{1}}, 1
	m.reconcile()
	return m.changing != 0
}

// A restored disk's map may name a learner that was given up, and deleted, long ago.
func TestLeaderFollowsNoMapOlderThanItsLogs(t *testing.T) {
	must.Equal(t, [3]bool{proposesFor(4), proposesFor(5), proposesFor(6)}, [3]bool{false, true, true})
}
