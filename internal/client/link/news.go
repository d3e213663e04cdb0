package link

import (
	"cmp"
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// This file is the way from both transports to what the client knows of its cluster (package knowledge), and the way out for callers.
// Each reply comes twice: to learnFrom, which may wait for a file and so holds no lock, and then to hear.

// learnFrom takes the certificates and the nodes that a reply brings. The caller holds no lock.
func (p *Pool) learnFrom(reply *pb.Reply) {
	for _, certificate := range reply.Certificates {
		if p.verifier.Learn(certificate) != nil { // It may be from a new CA, which the profile has by now.
			transport.Reload(p.network)
			_ = p.verifier.Learn(certificate) // A bad one fails the proofs that name it.
		}
	}
	p.learnNodes(cmp.Or(reply.Nodes, reply.Hello.GetNodes()))
}

// learnNodes takes in a list, which may be nil. The caller holds no lock.
func (p *Pool) learnNodes(list *pb.NodeList) {
	if list == nil {
		return
	}
	if list.Disowned != nil {
		p.Disowned.Hear(p.verifier.CA(), list.Disowned)
		p.tender.dropTicketIfDisowned()
	}
	if news := p.takeNodes(list); news != nil && p.memory != nil {
		p.memory.KeepNodes(news)
	}
}

// takeNodes is [knowledge.Nodes.Hear] for a caller that holds no lock.
func (p *Pool) takeNodes(list *pb.NodeList) *pb.NodeList {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cluster.Nodes.Hear(list)
}

// hear takes the rest of what a reply says of the cluster.
func (p *Pool) hear(reply *pb.Reply, from knowledge.Source, now time.Duration) knowledge.News {
	p.hearAllowance(reply.GapMs, reply.Depth, now)
	return p.cluster.Hear(reply, from, now)
}

// hearDatagram is hear for an expected reply that a flow has brought.
func (p *Pool) hearDatagram(f *flow, reply *pb.Reply, now time.Duration) knowledge.News {
	news := p.hear(reply, knowledge.Source{OwnNode: f == p.grams.own}, now)
	p.lease.hear(f, reply)
	p.redialing.hear(reply)
	if reply.WantsProofs {
		p.tender.needConnection(now)
	}
	return news
}

func (p *Pool) hearAllowance(gapMs, depth uint32, now time.Duration) {
	if p.tries.hear(gapMs, depth, now) && p.grams != nil && p.grams.ticket != nil {
		p.tender.keepTicket()
	}
}

// newsWait is how long a client that closes waits for a greeting, beyond the round trips.
const newsWait = 2 * time.Second

// AwaitNews fetches the greeting if a reply has shown that it has changed. It comes before the Renewer and the pool are closed,
// since the process may never live longer than one call.
func (p *Pool) AwaitNews() {
	p.mu.Lock()
	isBehind := !p.closed && p.usesDatagrams() && p.cluster.Greeting.IsMissed()
	limit := newsWait + 2*p.timing.roundTrip
	p.mu.Unlock()
	if isBehind {
		// Unlike the probe, a call is sent again if it is lost, and its pong is small. After a failure the next process asks.
		_, _ = p.pingWithin(context.Background(), limit, func(*Call) {})
	}
}

// Now is [knowledge.Cluster.Now].
func (p *Pool) Now() (now time.Time, known bool) { return p.cluster.Now(p.rt.Elapsed()) }

// Clock is [knowledge.Cluster.Clock].
func (p *Pool) Clock() time.Time { return p.cluster.Clock(p.rt.Elapsed()) }

// CheckNode refuses a node that the CA has disowned.
func (p *Pool) CheckNode(name string) error { return p.Disowned.Check(p.verifier.CA(), name) }

// Verify returns the statement that a proof in one of the pool's replies attests.
func (p *Pool) Verify(attested *pb.Proof) (proof.Statement, error) {
	return p.verifier.Verify(attested)
}

// showProofs answers a node that waits for an admin's word, and ignores the replies. The caller holds no lock.
func (c *conn) showProofs() {
	if c.Proofs == nil {
		return
	}
	c.rt.Go(func() {
		proofs := c.Proofs(context.Background())
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, shown := range proofs {
			c.lastTag++
			c.wire.Send(&pb.Request{Tag: c.lastTag, Call: &pb.Request_ShowProof{ShowProof: shown}})
		}
	})
}
