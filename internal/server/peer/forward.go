package peer

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Forward sends a call to the peer, unless the link is down or silent.
func (p *Peer) Forward(c *frontend.Call, forAdmin bool) bool {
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
		Tag: p.tag, Object: r.Object, Shard: r.Shard, Seen: r.Seen, SeenEpoch: r.SeenEpoch, KeyGeneration: r.KeyGeneration, Checked: r.Checked, Call: r.Call,
		ForAdmin: forAdmin, WouldMove: r.WouldMove, Caller: r.Caller, TurnMs: r.TurnMs, TurnToken: r.TurnToken,
	}
	p.forwarded[p.tag] = c
	p.requests.expect(now)
	conn.Send(forwarded) // This encodes it under the lock, since the call may be recalled, answered and reused at any time after.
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
	return p.requests.pinged && now-p.requests.heard > p.env.Timeout()/2
}

// recall takes back the calls that wait for a silent peer, if abandon says so.
// The peer may only be slow, and sending them all again would make it slower. So until then it takes
// one of each group's, which goes round the other members and finds out. The caller holds the lock.
func (p *Peer) recall(now time.Duration, abandon func(*frontend.Call) bool) (recalled []*frontend.Call, silent bool) {
	if !p.silent(now) {
		clear(p.scouted)
		return nil, false
	}
	return p.takeForwarded(func(c *frontend.Call) bool {
		scout := !p.scouted[c.Shard]
		p.scouted[c.Shard] = true
		return scout || abandon(c)
	}), true
}

func (p *Peer) takeForwarded(wanted func(*frontend.Call) bool) (calls []*frontend.Call) {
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
		p.requests.owed, p.requests.pinged, p.requests.heard = len(p.forwarded) > 0, false, e.Runtime.Elapsed()
		p.answered = p.requests.heard
		p.mu.Unlock()
		if c != nil {
			p.handler.Answered(p, c, reply)
		}
	}
}
