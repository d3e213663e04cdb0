package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// soleVoter returns the only voter of a group, as it campaigns. Its log has followed version 5 of the shard.
func soleVoter(shard *pb.ShardInfo, learners ...uint64) (*member, *raft.MemoryStorage) {
	storage, logger := raft.NewMemoryStorage(), slog.New(slog.DiscardHandler)
	must.Do(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}, Learners: learners},
	}}))
	m := newMember(&Replica{env: env{id: 1, Config: Config{Logger: logger, Shard: func() *pb.ShardInfo { return shard }}}}, Sizes{})
	m.Map = func() *pb.ClusterMap { return new(pb.ClusterMap) }
	m.raft = must.Get(raft.NewRawNode(&raft.Config{
		ID: 1, Storage: storage, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, MaxSizePerMsg: maxEntry,
		AsyncStorageWrites: true, Logger: raftLogger{logger},
	}))
	must.Do(m.raft.Campaign())
	m.members = &pb.Members{Version: 5, Voters: []uint64{1}, Learners: learners}
	return m, storage
}

// proposesFor reports whether that voter adds the learner of a version.
func proposesFor(version uint64) bool {
	m, _ := soleVoter(&pb.ShardInfo{Version: version, Members: []*pb.Member{{Replica: 1, Node: 1}, {Replica: pb.ReplicaID(version, 2), Node: 2, Joining: true}}})
	stepAll(m, m.raft.Ready().Messages[0].Responses)
	m.term = 1
	m.membership.reconcile()
	return m.membership.changing != 0
}

// A restored disk's map may name a learner that was given up, and deleted, long ago.
func TestLeaderFollowsNoMapOlderThanItsLogs(t *testing.T) {
	must.Equal(t, [3]bool{proposesFor(4), proposesFor(5), proposesFor(6)}, [3]bool{false, true, true})
}

func TestAChangeRecordsTheFormerVotersFromLevel2(t *testing.T) {
	for level, want := range map[uint32]string{1: "[]", 2: "[1]"} {
		m, _ := soleVoter(new(pb.ShardInfo), 2)
		m.Map = func() *pb.ClusterMap {
			return &pb.ClusterMap{Values: []*pb.Value{{Name: "level/in-use", Data: []byte{byte(level)}}}}
		}
		stepAll(m, m.raft.Ready().Messages[0].Responses)
		m.members.FormerVoters = []uint64{7}
		m.membership.proposeChange(raftpb.ConfChangeAddNode, 2, 6)
		entries, change, members := m.raft.Ready().Entries, new(raftpb.ConfChange), new(pb.Members)
		must.Do(proto.Unmarshal(entries[len(entries)-1].Data, change))
		must.Do(members.UnmarshalVT(change.Context))
		must.Equal(t, fmt.Sprint(members.Voters, members.FormerVoters), "[1 2] "+want)
	}
}

type stoppedClock struct{ host.Runtime }

func (stoppedClock) Elapsed() time.Duration { return 0 }

// Entries are committed several at a time, and each is finished by itself, as if it had needed the disk. A tick follows each.
func TestRaftHearsOfEachEntryThatWasFinishedInTheBackground(t *testing.T) {
	m, storage := soleVoter(&pb.ShardInfo{Version: 6, Members: []*pb.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2, Leaving: true}}}, 2)
	s := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	defer s.Close()
	m.Runtime, m.applier.state, m.membership.state = stoppedClock{}, s, s
	var settled uint64
	m.Settled = func(version uint64) { settled = version }
	for range 20 {
		_ = m.raft.Propose(nil) // It is refused until the election is over.
		for _, message := range m.raft.Ready().Messages {
			if message.GetTo() == raft.LocalApplyThread {
				m.applier.queueCommitted(message)
			} else if message.GetTo() == raft.LocalAppendThread {
				must.Do(storage.Append(message.Entries))
				stepAll(m, message.Responses)
			}
		}
		for ; len(m.applier.committed) > 0; m.applier.committed = m.applier.committed[1:] {
			e := m.applier.committed[0]
			must.Do(m.applier.applyAny(e))
			m.applier.entry.Index, m.term = e.GetIndex(), e.GetTerm()
			must.Do(m.applier.finished(nil))
			must.Equal(t, m.raft.BasicStatus().Applied, e.GetIndex())
			m.membership.reconcile()
		}
	}
	must.Equal(t, settled, 6)
}

// stepAll gives a member the responses that are for itself.
func stepAll(m *member, responses []*raftpb.Message) {
	m.writer.deliver(slices.DeleteFunc(responses, func(r *raftpb.Message) bool { return r.GetTo() != m.id }))
}
