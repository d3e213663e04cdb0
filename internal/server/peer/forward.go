package peer

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Forward sends a call to the peer, unless the link is down or silent. With relay, the peer may forward it once more.
func (p *Peer) Forward(c *call.Call, relay bool) bool {
	e, r := p.env, c.Request
	now := e.Runtime.Elapsed()
	p.mu.Lock()
	conn := p.requests.conn
	if conn == nil || p.silent(now) {
		p.connect(&p.requests, pb.Hello_REQUESTS, p.receiveReplies)
		p.mu.Unlock()
		return false
	}
	p.tag++
	forwarded := &pb.Request{
		Tag: p.tag, Object: r.Object, Shard: r.Shard, Seen: r.Seen, SeenEpoch: r.SeenEpoch, KeyGeneration: r.KeyGeneration, Call: r.Call,
		WouldMove: r.WouldMove, TurnMs: r.TurnMs, TurnToken: r.TurnToken, Unhurried: r.Unhurried,
		Abandoned: r.Abandoned, Persists: r.Persists, WouldReseal: r.WouldReseal, Relay: relay, Told: r.Told,
		Beginning: r.Beginning, Directory: r.Directory,
	}
	c.Caller.Stamp(forwarded)
	if r.PatienceMs != 0 {
		forwarded.PatienceMs = uint32(max(int64(r.PatienceMs)-max(now-c.Arrived, 0).Milliseconds(), 1))
	}
	p.forwarded[p.tag] = c
	p.requests.expect(now)
	conn.Send(forwarded) // This encodes it under the lock, since the call may be recalled, answered and reused at any time after.
	if tag := p.tag; r.Withdrawable() {
		c.Replier.OnWithdrawal(func() { conn.Send(pb.Withdrawal(tag)) })
	}
	p.mu.Unlock()
	return true
}

// Opening reports whether the first dial for requests has only just begun. That says nothing against the peer,
// and trying a group's other members meanwhile would leave this node with links to them all.
func (p *Peer) Opening() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.requests
	return l.dialing && l.notYet == 0 && p.env.Runtime.Elapsed()-l.dialed < p.env.Timeout()/2
}

// silent reports whether a ping has gone unanswered for so long that another node may lead by now.
func (p *Peer) silent(now time.Duration) bool {
	return p.requests.wait == awaitsPong && now-p.requests.heard > p.env.Timeout()/2
}

// recall takes back the calls that wait for a silent peer, if the link is broken or abandon says so. The others stay, since the peer or its link
// may only be slow, and a call that is sent again would meet the same. It names each of their shards once in a silence,
// so that the router can find out whether that has another leader. The caller holds the lock.
func (p *Peer) recall(now time.Duration, abandon func(*call.Call) bool) (recalled []*call.Call, doubted []uint32) {
	if !p.silent(now) {
		clear(p.doubted)
		return nil, nil
	}
	recalled = p.takeForwarded(func(c *call.Call) bool {
		if p.Link.Broken() || abandon(c) {
			return true
		}
		if !p.doubted[c.Shard] {
			p.doubted[c.Shard], doubted = true, append(doubted, c.Shard)
		}
		return false
	})
	return recalled, doubted
}

// TakeBack returns the forwarded calls that should no longer wait for the peer, although it is not silent.
func (p *Peer) TakeBack(wanted func(*call.Call) bool) []*call.Call {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.takeForwarded(wanted)
}

// maxSlowLinks bounds the wait for a pong behind a large call, at 64 times the usual.
const maxSlowLinks = 3

// givesUp reports whether a link should be closed, whose ping has gone unanswered for longer than is usual. A large request
// or reply may be holding up the pong, so each link that is closed with one makes the next wait four times as long. The caller holds the lock.
func (p *Peer) givesUp(l *link, silence, usual time.Duration) bool {
	if l != &p.requests || !slices.ContainsFunc(slices.Collect(maps.Values(p.forwarded)), mayBeLarge) {
		return true
	}
	if silence <= usual<<(2*p.slowLinks) {
		return false
	}
	p.slowLinks = min(p.slowLinks+1, maxSlowLinks)
	return true
}

// largeFrame is the size, in bytes, above which a frame may hold up a ping for long.
const largeFrame = 64 << 10

func mayBeLarge(c *call.Call) bool {
	return c.Size > largeFrame || c.Request.BringsHistory()
}

func (p *Peer) takeForwarded(wanted func(*call.Call) bool) (calls []*call.Call) {
	for _, tag := range slices.Sorted(maps.Keys(p.forwarded)) {
		if c := p.forwarded[tag]; wanted(c) {
			calls = append(calls, c)
			delete(p.forwarded, tag)
		}
	}
	return calls
}

func (p *Peer) receiveReplies(conn *transport.Conn) error {
	e := p.env
	if _, err := conn.ReceiveHello(); err != nil {
		return err
	}
	conn.OnPart(func() { // A long reply on a slow link is not silence.
		p.mu.Lock()
		defer p.mu.Unlock()
		p.requests.heard = e.Runtime.Elapsed()
	})
	for {
		reply := new(pb.Reply)
		if err := conn.Receive(reply, transport.MaxFrame); err != nil {
			return err
		}
		for _, certificate := range reply.Certificates {
			if err := p.verifier.Learn(certificate); err != nil {
				return err
			}
		}
		p.mu.Lock()
		c := p.forwarded[reply.Tag]
		delete(p.forwarded, reply.Tag)
		if p.slowLinks > 0 && c != nil && p.requests.wait != awaitsPong && max(c.Size, reply.SizeVT()) > largeFrame {
			p.slowLinks = 0
		}
		if p.requests.wait, p.requests.heard = awaitsNothing, e.Runtime.Elapsed(); len(p.forwarded) > 0 {
			p.requests.wait = awaitsAnswer
		}
		p.answered = p.requests.heard
		p.mu.Unlock()
		if c != nil {
			p.handler.Answered(p, c, reply)
		}
	}
}
