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

func TestADeposedLeaderAsksForNoHandover(t *testing.T) {
	m, _ := soleVoter(new(pb.ShardInfo))
	must.Do(m.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(9))}))
	m.handover.attempt = attempt{phase: urgentDue, successor: 3}
	m.handover.advance()
	isTransfer := func(sent *raftpb.Message) bool { return sent.GetType() == raftpb.MsgTransferLeader }
	must.Equal(t, slices.ContainsFunc(m.raft.Ready().Messages, isTransfer), false)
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

type stoppedClock struct{ host.Runtime }

func (stoppedClock) Elapsed() time.Duration { return 0 }

// emptyMachine takes only empty entries.
type emptyMachine struct{ Machine }

func (emptyMachine) Begin(uint64, int64) error { return nil }

// Entries are committed several at a time, and each is finished by itself, as if it had needed the disk. A tick follows each.
func TestRaftHearsOfEachEntryThatWasFinishedInTheBackground(t *testing.T) {
	m, storage := soleVoter(&pb.ShardInfo{Version: 6, Members: []*pb.Member{{Replica: 1, Node: 1}, {Replica: 2, Node: 2, Leaving: true}}}, 2)
	s := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	defer s.Close()
	m.Runtime, m.applier.state, m.membership.state = stoppedClock{}, s, s
	m.applier.machine = emptyMachine{}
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

// The leader is lost. Only its peer knows that the swap has begun, and needs the vote of the learner, whose log is longer.
func TestALearnerHearsOfItsPromotionFromAPreVote(t *testing.T) {
	for name, c := range map[string]struct{ term, commit, commitTerm, want uint64 }{
		"its log has that entry":          {2, 2, 2, 2},
		"its log ends earlier":            {2, 9, 2, 3},
		"its log has another entry there": {2, 2, 1, 1},
		"the sender is in a later term":   {3, 2, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := new(Replica)
			r.id, r.tail.members = 4, &raftpb.ConfState{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}
			r.tail.reset(hardState{term: 2, commit: 1}, store.Point{Index: 1, Term: 1}, []*raftpb.Entry{
				{Index: new(uint64(2)), Term: new(uint64(2)), Type: raftpb.EntryConfChangeV2.Enum()}, {Index: new(uint64(3)), Term: new(uint64(2))},
			})
			m := newMember(r, Sizes{})
			m.raft = must.Get(raft.NewRawNode(&raft.Config{
				ID: 4, Storage: &r.tail, Applied: 1, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, Logger: raftLogger{slog.New(slog.DiscardHandler)},
			}))
			sender := newMember(new(Replica), Sizes{})
			sender.tail.reset(hardState{term: c.term, commit: c.commit}, store.Point{Index: c.commit, Term: c.commitTerm}, nil)
			preVote := &raftpb.Message{Type: raftpb.MsgPreVote.Enum(), Term: new(c.term + 1)}
			sender.membership.tellChanges(preVote)
			m.membership.hearChanges(preVote)
			must.Equal(t, m.raft.BasicStatus().GetCommit(), c.want)
			must.Equal(t, m.raft.BasicStatus().GetTerm(), c.term)
		})
	}
}

// The member's log has a change from term 2, which a later leader has committed. The leader of term 3 never had it.
// Its append and the news of the commit arrive together, so Raft has replaced the entry and the tail has not.
func TestAPreVoteCommitsNoEntryThatHasJustReplacedTheSenders(t *testing.T) {
	for name, replacements := range map[string]uint64{"a log as long": 2, "a shorter log": 1} {
		t.Run(name, func(t *testing.T) {
			r := new(Replica)
			r.id, r.tail.members = 4, &raftpb.ConfState{Voters: []uint64{1, 2, 3, 4, 5}}
			r.tail.reset(hardState{term: 2, commit: 1}, store.Point{Index: 1, Term: 1}, []*raftpb.Entry{
				{Index: new(uint64(2)), Term: new(uint64(2)), Type: raftpb.EntryConfChangeV2.Enum()}, {Index: new(uint64(3)), Term: new(uint64(2))},
			})
			m := newMember(r, Sizes{})
			m.raft = must.Get(raft.NewRawNode(&raft.Config{
				ID: 4, Storage: &r.tail, Applied: 1, ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1, Logger: raftLogger{slog.New(slog.DiscardHandler)},
			}))
			stale := &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), To: &r.id, Term: new(uint64(3)), Index: new(uint64(1)), LogTerm: new(uint64(1))}
			for i := range replacements {
				stale.Entries = append(stale.Entries, &raftpb.Entry{Index: new(2 + i), Term: new(uint64(3))})
			}
			preVote := &raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: new(uint64(3)), To: &r.id, Term: new(uint64(5)), Commit: new(uint64(3)), RejectHint: new(uint64(2))}
			for _, message := range []*raftpb.Message{stale, preVote} {
				must.Do(m.raft.Step(message))
				m.membership.hearChanges(message)
			}
			must.Equal(t, m.raft.BasicStatus().GetCommit(), 1)

			// A pre-vote is heard again once the tail has the new entries.
			stale.Entries[0].Type = raftpb.EntryConfChangeV2.Enum()
			r.tail.append(hardState{term: 3, commit: 1}, stale.Entries)
			m.membership.endReady()
			preVote.Commit, preVote.RejectHint = new(uint64(2)), new(uint64(3))
			m.membership.hearChanges(preVote)
			must.Equal(t, m.raft.BasicStatus().GetCommit(), 2)
		})
	}
}

func TestAJointQuorumNeedsBothSetsOfVoters(t *testing.T) {
	for pair, want := range map[[2]uint64]bool{{2, 3}: true, {1, 2}: false, {2, 4}: false, {1, 4}: false} {
		counts := func(voter uint64) bool { return slices.Contains(pair[:], voter) }
		must.Equal(t, isQuorum([]uint64{1, 2, 3, 4}, &pb.Swap{Incoming: 4, Outgoing: 1}, counts), want)
	}
}

// An election from surviving logs needs a majority of the voters before the change too.
func TestAChangeRecordsTheFormerVoters(t *testing.T) {
	m, _ := soleVoter(new(pb.ShardInfo), 2)
	stepAll(m, m.raft.Ready().Messages[0].Responses)
	m.members.FormerVoters = []uint64{7}
	m.membership.proposeChange(raftpb.ConfChangeAddNode, 2, 6)
	entries, change, members := m.raft.Ready().Entries, new(raftpb.ConfChange), new(pb.Members)
	must.Do(proto.Unmarshal(entries[len(entries)-1].Data, change))
	must.Do(members.UnmarshalVT(change.Context))
	must.Equal(t, fmt.Sprint(members.Voters, members.FormerVoters), "[1 2] [1]")
}
