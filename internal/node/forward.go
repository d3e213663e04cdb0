package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// forward sends a call to the peer, unless the link is down or silent.
func (p *peer) forward(c *call) bool {
	n, r := p.node, c.Request
	now := n.Runtime.Elapsed()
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
		ForAdmin: forAdmin(c), WouldMove: r.WouldMove,
	}
	p.forwarded[p.tag] = c
	p.requests.expect(now)
	n.routed.Add(int64(c.Weight()))
	conn.Send(forwarded) // This encodes it under the lock, since the call may be recalled, answered and reused at any time after.
	p.mu.Unlock()
	return true
}

// opening reports whether the first dial for requests has only just begun. That says nothing against the peer,
// and trying a group's other members meanwhile would leave this node with links to them all.
func (p *peer) opening() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.requests
	return l.dialing && l.notYet == 0 && p.node.Runtime.Elapsed()-l.dialed < p.node.timeout()/2
}

// silent reports whether a ping has gone unanswered for so long that another node may lead by now.
func (p *peer) silent(now time.Duration) bool {
	return p.requests.pinged && now-p.requests.heard > p.node.timeout()/2
}

// recall takes back the calls that wait for a silent peer, once their group has another leader.
// The peer may only be slow, and sending them all again would make it slower. So until then it takes
// one of each group's, which goes round the other members and finds out. The caller holds the lock.
func (p *peer) recall(now time.Duration, cutOff bool) {
	if !p.silent(now) {
		clear(p.scouted)
		return
	}
	p.node.parked.Put(p.takeForwarded(func(c *call) bool { // they stay counted as routed
		g := p.node.groupOf(c)
		scout := !p.scouted[g]
		p.scouted[g] = true
		return scout || cutOff || cmp.Or(g.knownLeader(), g.served.Load(), p.Id) != p.Id
	})...)
}

func (p *peer) takeForwarded(wanted func(*call) bool) (calls []*call) {
	for _, tag := range slices.Sorted(maps.Keys(p.forwarded)) {
		if c := p.forwarded[tag]; wanted(c) {
			calls = append(calls, c)
			delete(p.forwarded, tag)
		}
	}
	return calls
}

// reroute parks a forwarded call that the peer did not serve.
func (p *peer) reroute(c *call, named uint32) {
	p.node.routed.Add(-int64(c.Weight()))
	p.node.groupOf(c).missed(p.Id, named)
	p.node.park(c)
}

func (p *peer) receiveReplies(conn *wire.Conn) error {
	n := p.node
	if _, err := conn.ReceiveHello(); err != nil {
		return err
	}
	for {
		reply := new(pb.Reply)
		if err := conn.Receive(reply, wire.MaxFrame); err != nil {
			return err
		}
		for _, certificate := range reply.Certificates {
			if err := n.gate.Verifier.Learn(certificate); err != nil {
				return err
			}
		}
		p.mu.Lock()
		c := p.forwarded[reply.Tag]
		delete(p.forwarded, reply.Tag)
		p.requests.owed, p.requests.pinged, p.requests.heard = len(p.forwarded) > 0, false, n.Runtime.Elapsed()
		p.answered = p.requests.heard
		p.mu.Unlock()
		switch {
		case c == nil:
		case reply.Status == pb.Reply_NOT_LEADER:
			if c.Request.Object != "" { // otherwise the call named the shard, born or not
				n.noteBorn(reply.Route.GetShard())
			}
			n.groupOf(c).named.Store(reply.Route.GetNode())
			p.reroute(c, reply.Route.GetNode())
		default:
			n.routed.Add(-int64(c.Weight()))
			g := n.groupOf(c)
			g.guess.Store(p.Id)
			g.served.Store(p.Id)
			info := g.Info()
			reply.Route, reply.Certificates = &pb.Route{First: info.First, Last: info.Last, Node: p.Id, Address: p.Address}, nil
			hideAlarm(c, reply)
			c.Answer(reply)
		}
	}
}
