package health

import "time"

// All groups' messages and the reports share one link to a peer, in order. On a slow link they wait behind long entries.
// Such a link is backlogged: bytes keep arriving on it, but the report that is due does not. Until that comes, the silence
// of a replica says nothing about it. A dead node sends no bytes, and the next report ends the excuse for a dead replica.

// Arriving notes that a part of a long frame has come from a peer, and reports whether its link is backlogged.
func (j *Judge) Arriving(from uint32, now time.Duration) (backlogged bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.peers[from]
	if p == nil || now-p.heardAt <= j.election/2 {
		return false
	}
	if p.inboundAt == 0 || now-p.inboundAt > 3*j.election {
		p.inboundSince = now
	}
	p.inboundAt = now
	return true
}

// Receipt notes that a peer has found this node's link to it backlogged.
func (j *Judge) Receipt(from uint32, now time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if p := j.peers[from]; p != nil {
		p.outboundAt = now
	}
}

// Backlogged reports whether the link from a peer, and the link to it, are backlogged and have moved after a time.
func (j *Judge) Backlogged(node uint32, after time.Duration) (inbound, outbound bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.peers[node]
	if p == nil {
		return false, false
	}
	return p.inboundAt > max(after, p.heardAt), p.outboundAt > max(after, 0)
}

// BackloggedFor is how long the latest backlog of the link from a peer has lasted.
func (j *Judge) BackloggedFor(node uint32) time.Duration {
	j.mu.Lock()
	defer j.mu.Unlock()
	if p := j.peers[node]; p != nil {
		return p.inboundAt - p.inboundSince
	}
	return 0
}

// thinFor is how long a backlog is held against a link, in election time-outs.
const thinFor = 2000

// SeemsWide reports whether a peer is alive, and neither the link from it nor the link to it has lately been backlogged.
func (j *Judge) SeemsWide(node uint32, now time.Duration) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.lately(node, now)
	return p != nil && max(p.inboundAt, p.outboundAt) <= max(now-thinFor*j.election, 0)
}
