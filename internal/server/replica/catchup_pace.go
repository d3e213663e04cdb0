package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A follower that returns would take its missing entries as fast as its processors allow, which is five to ten times as fast
// as new ones come. That delays the calls that it forwards, and takes from its leader what the callers need.
// So a leader that is short of processor time gives it only catchUpSpeed times as many bytes as the group appends.
// It does not while the group needs that follower.
//
// Raft sends more whenever the follower acknowledges some, so the leader puts those acknowledgements off.
// A network may do the same, so no safety rule depends on this. See journal/the-tail.md.

const (
	// With catchUpSpeed, catching up takes about as long as the follower was away.
	catchUpSpeed = 2
	// leastCatchUpRate is added to that, in bytes a second.
	leastCatchUpRate = 4 << 20
)

type catchUpPace struct {
	*group
	fitness interface {
		keepsUp(follower uint64) bool
		mustGo() bool
	}
	throttle interface{ isInStep(follower uint64) bool }

	rations    []ration // There is one for each follower that is catching up.
	rationedAt time.Duration
}

// ration is what a follower has been sent beyond its share, and the acknowledgements that wait for that, in rising order.
type ration struct {
	follower uint64
	excess   int
	acks     []*raftpb.Message
}

func (p *catchUpPace) rationOf(follower uint64) *ration {
	if i := slices.IndexFunc(p.rations, func(r ration) bool { return r.follower == follower }); i >= 0 {
		return &p.rations[i]
	}
	return nil
}

// noteReady sees each message of a Ready.
func (p *catchUpPace) noteReady(message *raftpb.Message) {
	if len(p.rations) == 0 {
		return
	}
	size := 0
	for _, e := range message.Entries {
		size += weight(e)
	}
	if message.GetTo() == raft.LocalAppendThread {
		p.grant(catchUpSpeed * size)
	} else if r := p.rationOf(message.GetTo()); r != nil {
		r.excess += size
	}
}

func (p *catchUpPace) grant(size int) {
	for i := range p.rations {
		p.rations[i].excess = max(p.rations[i].excess-size, 0)
	}
}

// defers sees each message before Raft does, and reports whether it has kept it for later.
func (p *catchUpPace) defers(message *raftpb.Message) bool {
	if !acknowledges(message) || message.GetTerm() != p.term {
		return false
	}
	r := p.rationOf(message.GetFrom())
	if message.GetIndex()+closeEnough >= p.applied.Load() {
		if r != nil {
			p.rations = slices.DeleteFunc(p.rations, func(r ration) bool { return r.follower == message.GetFrom() })
		}
		return false
	}
	if !p.paces(message.GetFrom()) {
		return false
	}
	if r == nil {
		p.rations = append(p.rations, ration{follower: message.GetFrom()})
		r = &p.rations[len(p.rations)-1]
	}
	if len(r.acks) == 0 || message.GetIndex() > r.acks[len(r.acks)-1].GetIndex() {
		r.acks = append(r.acks, message)
	}
	return true
}

// paces reports whether the leader is short of processor time, and has a majority that keeps up without a follower.
// It never paces one that it would wait for.
func (p *catchUpPace) paces(follower uint64) bool {
	if p.Log.Pace.Round() == 0 || !p.votes(follower) || p.fitness.mustGo() || p.throttle.isInStep(follower) {
		return false
	}
	others := 0
	for _, id := range p.members.Voters {
		if id == p.id || id != follower && p.fitness.keepsUp(id) {
			others++
		}
	}
	return 2*others > len(p.members.Voters)
}

// release gives Raft the acknowledgements that are due. It runs in every turn of the member.
func (p *catchUpPace) release() {
	if p.term == 0 {
		p.rations = nil
	}
	if len(p.rations) == 0 {
		return
	}
	now := p.Runtime.Elapsed()
	p.grant(int((now - p.rationedAt).Seconds() * leastCatchUpRate))
	p.rationedAt = now
	for i := range p.rations {
		// Once Raft has something to send, the next one waits until that has been counted.
		for r := &p.rations[i]; len(r.acks) > 0 && (r.excess == 0 && !p.raft.HasReady() || !p.paces(r.follower)); {
			_ = p.raft.Step(r.acks[0]) // Raft refuses only messages that no peer should send.
			r.acks = r.acks[1:]
		}
	}
}
