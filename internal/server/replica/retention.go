package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A replica that was paused or cut off may have missed a longer retention. So it drops only the contents that were due at a time
// at which it is known to have had the retention in force. Hearing from a leader does not show that, since the message may be old.
//
// A member asks Raft for a read index, as a leader does for a read, and has its answer once it has applied that index.
// A group that lacks the room to follow a leader, or to have one, needs the retention most. So those replicas ask their peers' nodes instead.

// confirmedFor is how long an answer holds, in time-outs. It bounds what a replica drops of a backlog after it has been cut off.
const confirmedFor = 20

// retentionCheck is a member's question to Raft.
type retentionCheck struct {
	question   []byte // This is nil if none is under way.
	askedAt    time.Duration
	awaitIndex uint64 // This is the answer, or 0.
	answered   bool   // No step of collection has begun since the last answer.
}

// confirmRetention runs on each tick.
func (c *checkpointer) confirmRetention() {
	switch now := c.Runtime.Elapsed(); {
	case c.awaitIndex != 0 && c.awaitIndex <= c.applied.Load():
		c.replica.noteRetentionConfirmed(c.askedAt)
		c.retentionCheck, c.nextCollect = retentionCheck{answered: true}, 0
	case c.awaitIndex == 0 && (c.question == nil || now-c.askedAt > 3*c.Timeout()) && c.replica.Leader() != 0 && c.state.Unconfirmed() && !c.answered:
		// No round of reads has the serial number 0.
		c.question, c.askedAt = binary.BigEndian.AppendUint64(make([]byte, 8), host.Random()), now
		c.raft.ReadIndex(c.question)
	}
}

// confirmsRetention reports whether confirmRetention has anything to do.
func (c *checkpointer) confirmsRetention() bool {
	return c.question != nil || c.state.Unconfirmed() && !c.answered
}

func (c *checkpointer) noteRetentionIndex(state raft.ReadState) {
	if string(state.RequestCtx) == string(c.question) {
		c.awaitIndex = state.Index
	}
}

// noteRetentionConfirmed records that the retention was in force at a time.
func (r *Replica) noteRetentionConfirmed(at time.Duration) { r.retentionAt.Store(&at) }

// confirmWithPeers takes the retention as confirmed if most of the group's nodes answer, and none knows of a later one or a later map.
func (r *Replica) confirmWithPeers() {
	asked, peers := r.Runtime.Elapsed(), r.peers()
	if !r.Log.Disk().Short && r.Leader() != 0 || !r.store.Load().Unconfirmed() {
		return
	}
	answered := 1
	for _, peer := range peers {
		status := r.StatusOf(peer.Node)
		if status == nil || status.MapVersion == 0 {
			continue
		}
		if answered++; !r.KnowsMap(status.MapVersion, replicaIn(status, r.shard).GetStore().GetRetention().GetRevision()) {
			return
		}
	}
	if 2*answered > len(peers)+1 {
		r.noteRetentionConfirmed(asked)
	}
}

// replicaIn returns the status of a node's replica of a shard, or nil.
func replicaIn(node *pb.NodeStatus, shard uint32) *pb.ReplicaStatus {
	for _, s := range node.GetReplicas() {
		if s.Shard == shard {
			return s
		}
	}
	return nil
}

// adviseRetention adds what the replica knows of the retention in force.
func (r *Replica) adviseRetention(advice *store.Advice) {
	advice.Confirmed, advice.Horizon = new(store.Never), r.peersHorizon.Load()
	if at := r.retentionAt.Load(); at != nil && r.Runtime.Elapsed()-*at < confirmedFor*r.Timeout() {
		advice.Confirmed = at
	}
	if newer := r.NewerRetention(); r.Log.Disk().Short {
		advice.Contents = newer
	} else {
		advice.AtLeast = newer
	}
}
