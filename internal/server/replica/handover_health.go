package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A slow leader gives way by a handover, which needs no write of its own, and only to a majority that would do better.
// It never falls silent, so if all are slow, it goes on at their pace. A busy leader passes on only some of its groups.
// Package health judges both.
//
// This changes only who is asked to lead, so no safety rule depends on it.

// stuckRatio says when a leader is stuck: its write has waited a time-out, and this many times as long as a follower's writes take.
const stuckRatio = 6

// quickerSuccessor returns the follower that a slow or stuck leader should give way to, or 0.
func (h *handover) quickerSuccessor(tickLate time.Duration) uint64 {
	own, _ := h.fitness.conditionOf(h.id)
	own.Waiting -= tickLate // After a pause of the process, the write's end may only not have been read yet.
	if !own.Slow && own.Waiting <= h.Timeout() {
		return 0
	}
	var able int
	var fit, lastResorts []uint64
	for _, id := range h.members.Voters {
		peer, _ := h.fitness.conditionOf(id)
		stuck := own.Waiting > h.Timeout()+stuckRatio*h.writeTime(peer)
		// Over a slow node's own network, any follower is late now and then.
		answers := h.Runtime.Elapsed()-h.heard[id] < h.Timeout()
		if id == h.id || !answers || !h.fitness.caughtUp(id) || !stuck && !own.Slow {
			continue
		}
		if able++; !peer.Slow && h.stays(id) && h.space.hasRoom(id) {
			fit = append(fit, id)
		} else if stuck || health.StandsIn(peer, own, h.ElectionTimeout) && h.stays(id) && h.space.hasRoom(id) {
			lastResorts = append(lastResorts, id)
		}
	}
	if len(fit) == 0 {
		fit = lastResorts
	}
	switch {
	case len(fit) == 0 || 2*able <= len(h.members.Voters): // Without a majority of others, any leader would wait for this node.
		return 0
	case slices.Contains(fit, h.preferred()):
		return h.preferred()
	}
	successor := fit[host.Random()%uint64(len(fit))] // This spreads a node's groups, and a second try may find a better one.
	if h.keptUp < 0 {
		return successor
	}
	if slices.Contains(fit, h.deputy()) { // Any other would hand the group on once this node fell silent.
		successor = h.deputy()
	}
	for _, id := range fit {
		best, _ := h.fitness.conditionOf(successor)
		if c, known := h.fitness.conditionOf(id); known && health.Better(c, best, h.ElectionTimeout) {
			successor = id
		}
	}
	return successor
}

// lessBusySuccessor returns the follower that should lead the group to even out the load, or 0. The leaders' zone keeps its groups.
func (h *handover) lessBusySuccessor() uint64 {
	node := h.Health.Relief(h.shard, h.Runtime.Elapsed(), func() (nodes []uint32) {
		m := h.Map()
		if !h.Shard().Settled() || h.catchUp.neededToCatchUp() {
			return nil
		}
		for _, id := range h.members.Voters {
			inZone := m.InLeaderZone(pb.NodeOf(id)) || !m.InLeaderZone(pb.NodeOf(h.id))
			if id != h.id && inZone && h.stays(id) && h.fitness.keepsUp(id) && h.fitness.provedHealthy(id) && h.reachesGroup(id) && h.space.hasRoom(id) {
				nodes = append(nodes, pb.NodeOf(id))
			}
		}
		return nodes
	})
	return h.Shard().MemberOn(node).GetReplica()
}

// mayReturnTo reports whether the load lets the group go back to a follower. It always may go back to the leaders' zone.
func (h *handover) mayReturnTo(follower uint64) bool {
	m, node := h.Map(), pb.NodeOf(follower)
	return m.InLeaderZone(node) && !m.InLeaderZone(pb.NodeOf(h.id)) || h.Health.HasRoom(h.shard, node, h.Runtime.Elapsed())
}

// giveWay begins a handover that the node's health or load calls for.
func (h *handover) giveWay(phase handoverPhase, successor uint64, reason string) {
	h.Logger.Info("handing over the lead, since this node is "+reason, "successor_node", pb.NodeOf(successor))
	h.replica.countHandover()
	h.begin(phase, successor)
}

func (r *Replica) countHandover() { r.handovers.Add(1) }

// Handovers is how often the replica has begun to give the lead away because its node was slow or busy.
func (r *Replica) Handovers() uint64 { return r.handovers.Load() }

// Requests is how many the replica has applied since it was opened. It is the measure of its load.
func (r *Replica) Requests() uint64 { return r.requests.Load() }

// requestsIn counts the items of an entry's list (see Entry).
func requestsIn(e *raftpb.Entry) uint64 {
	if e.GetType() != raftpb.EntryNormal {
		return 0
	}
	in := wal.NewCursor(e.Data)
	_, _ = in.Number(), in.Number()
	return uint64(len(in.Sized()) / listed)
}

// writeTime is how long a follower's writes take now. If that is long, they vary widely, so its slower ones count.
func (h *handover) writeTime(c health.Condition) time.Duration {
	latest := max(c.Waiting, c.LastWrite)
	if latest > h.ElectionTimeout/3 {
		return max(latest, c.Delay)
	}
	return latest
}

// probe gives an idle group an empty entry now and then, if one of its nodes needs writes to prove healthy by.
func (h *handover) probe() {
	now := h.Runtime.Elapsed()
	if _, last := h.tail.end(); h.term == 0 || h.underWay() || last.Index != h.applied.Load() || now < h.proposer.quietSince()+h.ElectionTimeout {
		return
	}
	unproved := func(id uint64) bool {
		c, _ := h.fitness.conditionOf(id)
		return c.Waiting == 0 && (c.Slow || id != h.id && id == h.preferred() && !h.fitness.provedHealthy(id)) && !h.space.isShort(id)
	}
	if h.replica.Lacking() == 0 && slices.ContainsFunc(h.members.Voters, unproved) {
		h.proposer.proposeEmpty(now)
	}
}
