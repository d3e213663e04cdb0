package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A learner replaces a voter by Raft's joint consensus: one entry begins a swap, and the next ends it. In between, a quorum is one of
// the old voters and of the new, so the group outlives whatever both of those would. As two of four plain voters, the pair
// would take the majority with their site.

// isQuorum reports whether those voters that count are enough to commit. The swap may be nil.
func isQuorum(voters []uint64, swap *pb.Swap, counts func(voter uint64) bool) bool {
	return isMajority(without(voters, swap.GetOutgoing()), counts) && (swap == nil || isMajority(without(voters, swap.Incoming), counts))
}

func isMajority(voters []uint64, counts func(voter uint64) bool) bool {
	count := 0
	for _, voter := range voters {
		if counts(voter) {
			count++
		}
	}
	return count > len(voters)/2
}

func without(replicas []uint64, one uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(replicas), func(id uint64) bool { return id == one })
}

// confState describes some members to Raft.
func confState(members *pb.Members) *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: without(members.Voters, members.Swap.GetOutgoing()), Learners: members.Learners}
	if members.Swap != nil {
		state.VotersOutgoing = without(members.Voters, members.Swap.Incoming)
	}
	return state
}

// swapChange is the change that begins a swap, or with nil ends one.
func swapChange(swap *pb.Swap, membersAfter []byte) *raftpb.ConfChangeV2 {
	if swap == nil {
		return &raftpb.ConfChangeV2{Context: membersAfter}
	}
	return &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: membersAfter, Changes: []*raftpb.ConfChangeSingle{
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &swap.Incoming}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &swap.Outgoing},
	}}
}

// Change is a change of either type. Its context is the encoded members after it.
type Change interface {
	raftpb.ConfChangeI
	proto.Message
	GetContext() []byte
}

// DecodeChange reads an entry that changes the members.
func DecodeChange(e *raftpb.Entry) (Change, *pb.Members, error) {
	change, members := Change(new(raftpb.ConfChange)), new(pb.Members)
	if e.GetType() == raftpb.EntryConfChangeV2 {
		change = new(raftpb.ConfChangeV2)
	}
	if proto.Unmarshal(e.Data, change) != nil || members.UnmarshalVT(change.GetContext()) != nil {
		return nil, nil, fmt.Errorf("entry %d is malformed", e.GetIndex())
	}
	return change, members, nil
}

// predecessorOf returns the voter that a learner should replace, or 0 if none is leaving. It prefers one in the learner's zone,
// and then one whose zone has no other learner to replace it.
func (m *membership) predecessorOf(learner uint64) (best uint64) {
	zoneOf := func(replica uint64) string { return m.Map().Node(pb.NodeOf(replica)).GetZone() }
	for _, id := range m.members.Voters {
		inZone := func(other uint64) bool { return zoneOf(other) == zoneOf(id) }
		switch {
		case m.stays(id):
		case inZone(learner):
			return id
		case best == 0 || !slices.ContainsFunc(m.members.Learners, inZone):
			best = id
		}
	}
	return best
}

// proposeSwap begins a swap, or with nil ends the one that is under way. Either waits until most of the new voters keep up.
func (m *membership) proposeSwap(swap *pb.Swap, version uint64) {
	next := m.nextMembers(version)
	if next.Swap = swap; swap == nil {
		next.Voters = without(next.Voters, m.members.Swap.Outgoing)
	} else {
		next.Voters, next.Learners = append(next.Voters, swap.Incoming), without(next.Learners, swap.Incoming)
	}
	if isMajority(without(next.Voters, swap.GetOutgoing()), m.isFit) {
		m.propose(next, func(encoded []byte) Change { return swapChange(swap, encoded) })
	}
}

// A member follows a change only once it knows that to be committed. If the leader is lost before it has told everyone, the member
// with the longest log may take itself for a learner, or wait for the vote of one that has left. So pre-votes and their refusals
// carry the sender's commit index, with that entry's term as the hint. Raft ignores both fields there.

// tellChanges adds those to a message that is about to be sent.
func (m *membership) tellChanges(message *raftpb.Message) {
	if kind := message.GetType(); kind == raftpb.MsgPreVote || kind == raftpb.MsgPreVoteResp && message.GetReject() {
		term, _ := m.tail.Term(m.tail.state.commit) // The term 0 matches no entry.
		message.Commit, message.RejectHint = new(m.tail.state.commit), &term
	}
}

// endReady follows the last message of a Ready, which has brought the tail level with Raft's log.
func (m *membership) endReady() { m.tailBehind = false }

// hearChanges sees each message after Raft has. A salvage relies on no member learning of a commit in a term before the sender's.
func (m *membership) hearChanges(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgApp && len(message.Entries) > 0 {
		m.tailBehind = true
	}
	if m.tailBehind {
		return // The pre-vote will be repeated.
	}
	sendersTerm := message.GetTerm()
	if kind := message.GetType(); kind == raftpb.MsgPreVote {
		sendersTerm--
	} else if kind != raftpb.MsgPreVoteResp {
		return
	}
	status := m.raft.BasicStatus()
	if status.RaftState == raft.StateLeader {
		return
	}
	_, last := m.tail.end()
	commit := min(message.GetCommit(), last.Index)
	if term, err := m.tail.Term(commit); err != nil || term != message.GetRejectHint() {
		return
	}
	for index := status.GetCommit() + 1; index <= commit; index++ {
		if m.tail.entryAt(index).GetType() != raftpb.EntryNormal {
			_ = m.raft.Step(Heartbeat{From: raft.None, To: m.id, Term: max(status.GetTerm(), sendersTerm), Commit: commit}.Message()) // It names no leader.
			return
		}
	}
}
