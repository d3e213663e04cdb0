package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The map says which members a group should have, and the group's log which it has. The leader walks from the
// one to the other, a step at a time: add a learner, and once it keeps up, swap it for the voter that it replaces (members_joint.go).
//
// The members are applied state like any other. They are in the store, so a repair takes them in one cut with the
// snapshot, the log and its commit index, and no replica campaigns among members that are two changes old.
type membership struct {
	*group
	fitness interface{ keepsUp(follower uint64) bool }

	state    *store.Store
	changing uint64 // This is the term in which this member proposed a change that is not yet applied, or 0.
	nextToGo bool   // This member leads, and is the next to be removed.
	// tailBehind is set from an append until the next Ready. Raft may have replaced entries that the tail still has.
	tailBehind bool
}

const membersName = "members"

// membersInStore returns nil if the group has never changed them. Another shard's came with a copy of its store.
func (r *Replica) membersInStore() (*pb.Members, error) {
	data, err := r.store.Load().Value(membersName)
	members := new(pb.Members)
	if err == nil && members.UnmarshalVT(data) != nil {
		err = fmt.Errorf("%w: the group's members are malformed", store.ErrCorrupt)
	}
	if len(members.Voters) == 0 || members.Shard != r.shard {
		return nil, err
	}
	return members, err
}

func (r *Replica) founders() *pb.Members {
	members := &pb.Members{Shard: r.shard}
	for _, m := range r.promise.Members {
		members.Voters = append(members.Voters, m.Replica)
	}
	return members
}

// applyChange takes a committed change, and the members after it.
func (m *membership) applyChange(index uint64, change Change, members *pb.Members) {
	m.state.SetValue(membersName, change.GetContext())
	m.raft.ApplyConfChange(change)
	m.members, m.changing = members, 0
	m.Logger.Debug("members changed", "index", index, "voters", members.Voters, "learners", members.Learners, "swap", members.Swap)
}

func (m *membership) isNextToGo() bool { return m.nextToGo }

// reconcile runs on each tick. A leader whose map is older than the one that the log has followed does nothing.
func (m *membership) reconcile() {
	shard := m.Shard()
	if m.nextToGo = false; m.term == 0 || m.changing == m.term || shard.Settled() || shard.Version < m.members.Version {
		return
	}
	kind, replica, reached := m.nextStep(shard)
	switch swap := m.members.Swap; {
	case swap.GetOutgoing() == m.id:
		m.nextToGo = true
	case swap != nil: // Raft allows no other change first, whatever the map asks for by now.
		m.proposeSwap(nil, shard.Version)
	case kind == raftpb.ConfChangeAddNode && m.predecessorOf(replica) != 0:
		m.proposeSwap(&pb.Swap{Incoming: replica, Outgoing: m.predecessorOf(replica)}, shard.Version)
	case reached && m.members.Version == shard.Version && m.members.Reached:
		m.Settled(shard.Version)
	case reached:
		// One more entry, which changes nobody. It tells the followers that the last change is committed
		// before a replica is deleted, and keeps any later leader from following an older map.
		m.proposeChange(raftpb.ConfChangeUpdateNode, m.id, shard.Version)
	case replica == m.id:
		m.nextToGo = true
	case replica != 0:
		m.proposeChange(kind, replica, shard.Version)
	}
}

// nextStep returns a change that can be made now, if there is one, or that none is needed.
func (m *membership) nextStep(shard *pb.ShardInfo) (_ raftpb.ConfChangeType, replica uint64, reached bool) {
	for _, id := range m.members.Learners {
		if !m.stays(id) {
			return raftpb.ConfChangeRemoveNode, id, false
		}
	}
	waiting := false
	for _, wanted := range shard.Members {
		switch id := wanted.Replica; {
		case wanted.Leaving || m.votes(id):
		case !slices.Contains(m.members.Learners, id):
			return raftpb.ConfChangeAddLearnerNode, id, false
		case m.fitness.keepsUp(id):
			return raftpb.ConfChangeAddNode, id, false
		default:
			waiting = true
		}
	}
	reached = !waiting
	for _, id := range m.members.Voters {
		if !m.stays(id) {
			if reached = false; !waiting && (replica == 0 || replica == m.id) && m.canDoWithout(id) {
				replica = id
			}
		}
	}
	return raftpb.ConfChangeRemoveNode, replica, reached
}

// canDoWithout reports whether most of the other voters keep up.
func (m *membership) canDoWithout(voter uint64) bool {
	return isMajority(without(m.members.Voters, voter), m.isFit)
}

func (m *membership) isFit(replica uint64) bool { return replica == m.id || m.fitness.keepsUp(replica) }

// nextMembers returns a copy of the members, for the next change to edit.
func (m *membership) nextMembers(version uint64) *pb.Members {
	next := &pb.Members{Shard: m.members.Shard, Version: version, Voters: slices.Clone(m.members.Voters), Learners: slices.Clone(m.members.Learners)}
	next.FormerVoters, next.FormerSwap = m.members.Voters, m.members.Swap
	return next
}

// proposeChange proposes a step that concerns one replica.
func (m *membership) proposeChange(kind raftpb.ConfChangeType, replica, version uint64) {
	next := m.nextMembers(version)
	if next.Reached = kind == raftpb.ConfChangeUpdateNode; !next.Reached {
		next.Voters, next.Learners = without(next.Voters, replica), without(next.Learners, replica)
	}
	if kind == raftpb.ConfChangeAddNode {
		next.Voters = append(next.Voters, replica)
	}
	if kind == raftpb.ConfChangeAddLearnerNode {
		next.Learners = append(next.Learners, replica)
	}
	m.propose(next, func(encoded []byte) Change {
		return &raftpb.ConfChange{Type: &kind, NodeId: &replica, Context: encoded}
	})
}

// propose proposes a change together with the members after it.
func (m *membership) propose(next *pb.Members, change func(encoded []byte) Change) {
	if encoded, err := next.MarshalVT(); err == nil && m.raft.ProposeConfChange(change(encoded)) == nil {
		m.changing = m.term
	}
}
