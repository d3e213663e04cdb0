package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// group is a member's view of its Raft group. Every part of the member may read it, and each field says which part writes it.
type group struct {
	*env
	raft  *raft.RawNode
	inbox *host.Mailbox[event]

	tail    *tail          // The logWriter appends to it, and the checkpointer compacts it.
	applied *atomic.Uint64 // The applier sets this to the index of each entry that it has finished.
	members *pb.Members    // The membership keeps these as of the last entry applied.

	// The member's loop writes the rest.
	term  uint64                   // This is the term in which this member serves as leader, or 0.
	heard map[uint64]time.Duration // This is when each peer was last heard from.
	Sizes Sizes

	deputyIn *pb.ClusterMap // deputyID caches the deputy that this map gives.
	deputyID uint64
}

// isLeader reports whether Raft has made this member the leader. It may not serve yet.
func (g *group) isLeader() bool { return g.raft.BasicStatus().RaftState == raft.StateLeader }

func (g *group) votes(replica uint64) bool { return slices.Contains(g.members.Voters, replica) }

// stays reports whether the map wants a replica.
func (g *group) stays(replica uint64) bool {
	member := g.Shard().MemberOn(pb.NodeOf(replica))
	return member.GetReplica() == replica && !member.Leaving
}

// preferred is the replica that the map would have lead.
func (g *group) preferred() uint64 { return g.Shard().Members[0].Replica }

func (g *group) deputy() uint64 {
	if latest := g.Map(); latest != g.deputyIn {
		g.deputyIn, g.deputyID = latest, Deputy(latest, g.Shard())
	}
	return g.deputyID
}

// rightfulLeader is the replica that a leader should hand its group to: the preferred one, or else the deputy, or else itself.
func (g *group) rightfulLeader() uint64 {
	if !g.silent(g.preferred()) {
		return g.preferred()
	}
	if deputy := g.deputy(); deputy != 0 && !g.silent(deputy) {
		return deputy
	}
	return g.id
}

// silent reports whether another replica has sent nothing for a time-out.
func (g *group) silent(replica uint64) bool {
	return replica != g.id && g.Runtime.Elapsed()-g.heard[replica] > g.Timeout()
}

// heardLately reports whether a replica has sent anything within two heartbeats.
func (g *group) heardLately(replica uint64) bool {
	return g.Runtime.Elapsed()-g.heard[replica] < 2*heartbeatTicks*g.Timeout()/electionTicks
}

// tooFarBehind reports whether a follower that has the log up to an index lacks nearly as much as every replica keeps.
// Within that, it can also catch up from the next leader.
func (g *group) tooFarBehind(match uint64) bool {
	return g.tail.outweighs(match, g.applied.Load(), g.Sizes.Keep*3/4)
}
