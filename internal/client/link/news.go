package link

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A connection begins with a greeting, which names the nodes and says whether to renew. A client without one gets it in a pong.
// Every reply by datagram has a stamp that covers that greeting, and a client that meets a new stamp asks for it.
// It does not close before it has the answer, since its process may never live longer than one call.

// newsWait is how long a client that closes waits for a greeting, beyond the round trips.
const newsWait = 2 * time.Second

// news is what a client without a connection knows of its greeting. The pool's mutex guards it.
type news struct {
	stamp  uint32 // This went with the last greeting. It is 0 if there has been none.
	renews bool   // That greeting said that the client may renew.

	isBehind bool          // The last reply had another stamp.
	probeAt  time.Duration // No probe asks for a greeting before then.

	reviewAt time.Duration // The certificate's next review is due then.
	reviewed renewalTerms  // The last one had these.
}

// renewalTerms are as in [Renewer.Review].
type renewalTerms struct{ offered, asked bool }

// takeNews takes a reply from the client's own node. The list of nodes in it has been learned already.
func (p *Pool) takeNews(f *flow, reply *pb.Reply, now time.Duration) {
	n := &p.grams.news
	if reply.NodesStamp == 0 {
		return
	}
	if hello := reply.Hello; hello.GetNodes() != nil {
		if n.stamp != reply.NodesStamp {
			p.keepTicket()
		}
		n.stamp, n.renews, n.isBehind = reply.NodesStamp, hello.Renews, false
		return
	}
	n.isBehind = reply.NodesStamp != n.stamp
	if n.isBehind && now >= n.probeAt && f.tag == 0 && reply.Status == pb.Reply_OK {
		n.probeAt = now + p.tries.gap()
		p.probe(f, now)
	}
}

// AwaitNews fetches the greeting if a reply has shown that it has changed. It comes before the Renewer and the pool are closed.
func (p *Pool) AwaitNews() {
	p.mu.Lock()
	isBehind := !p.closed && p.usesDatagrams() && p.grams.news.isBehind
	limit := newsWait + 2*p.timing.roundTrip
	p.mu.Unlock()
	if isBehind {
		// Unlike the probe, a call is sent again if it is lost, and its pong is small. After a failure the next process asks.
		_, _ = p.pingWithin(context.Background(), limit, func(*Call) {})
	}
}

// reviewHolder has the certificate renewed as a connection would, for a client that makes none.
// That comes before a call has its reply, since a command may close its client right after.
func (p *Pool) reviewHolder(f *flow, reply *pb.Reply, now time.Duration) {
	n := &p.grams.news
	asked := reply.Renew || reply.Hello.GetRenew()
	terms := renewalTerms{offered: n.renews || reply.Hello.GetRenews() || asked, asked: asked}
	isNews := terms.offered && !n.reviewed.offered || terms.asked && !n.reviewed.asked
	if p.renewer == nil || f.closed || now < n.reviewAt && !isNews {
		return
	}
	p.setClock(max(reply.Keys.GetTimeMs(), reply.Hello.GetTimeMs()), now)
	if p.clock.Load() == 0 {
		return
	}
	n.reviewAt, n.reviewed = now+reviewEvery, terms
	holder := p.grams.ticket.holder
	p.unlocked(func() { p.renewer.Review(holder, terms.offered, terms.asked) })
}
