package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// soleVoter returns the only voter of a group, as it campaigns. Its log has followed version 5 of the shard.
func soleVoter(shard *pb.ShardInfo, learners ...uint64) (*member, *raft.MemoryStorage) {
	storage, logger := raft.NewMemoryStorage(), slog.New(slog.DiscardHandler)
	must.Do(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}, Learners: learners},
	}}))
	m := &member{Replica: &Replica{id: 1, Config: Config{Logger: logger, Shard: func() *pb.ShardInfo { return shard }}}}
	m.raft = must.Get(raft.NewRawNode(&raft.Config{
		ID: 1, Storage: storage, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, MaxSizePerMsg: maxEntry, Logger: raftLogger{logger},
	}))
	must.Do(m.raft.Campaign())
	m.members = &pb.Members{Version: 5, Voters: []uint64{1}, Learners: learners}
	return m, storage
}

// proposesFor reports whether that voter adds the learner of a version.
func proposesFor(version uint64) bool {
	m, _ := soleVoter(&pb.ShardInfo{Version: version, Members: []*pb.Member{{Replica: 1, Node: 1}, {Replica: pb.ReplicaID(version, 2), Node: 2, Joining: true}}})
	m.raft.Advance(m.raft.Ready())
	m.term = 1
	m.reconcile()
	return m.changing != 0
}

// A restored disk's map may name a learner that was given up, and deleted, long ago.
func TestLeaderFollowsNoMapOlderThanItsLogs(t *testing.T) {
	must.Equal(t, [3]bool{proposesFor(4), proposesFor(5), proposesFor(6)}, [3]bool{false, true, true})
}

// An entry that needs the disk lets a tick fall between applying a change and telling Raft so.
func TestChangeOfMembersEndsThoughRaftHearsLateOfWhatIsApplied(t *testing.T) {
	m, storage := soleVoter(&pb.ShardInfo{Version: 6, Members: []*pb.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2, Leaving: true}}}, 2)
	m.state = must.Get(store.Open(storetest.Config(vfs.NewMem())))
	defer m.state.Close()
	var settled uint64
	m.Settled = func(version uint64) { settled = version }
	for range 10 {
		ready := m.raft.Ready()
		must.Do(storage.Append(ready.Entries))
		for _, e := range ready.CommittedEntries {
			must.Do(m.applyAny(e))
			m.term = e.GetTerm()
		}
		m.reconcile()
		m.raft.Advance(ready)
	}
	must.Equal(t, settled, 6)
}
