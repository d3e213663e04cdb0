package knowledge

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// reviewEvery is how often a client without a connection reviews its certificate, unless the terms of renewal change.
const reviewEvery = time.Minute

// Greeting is what a client without a connection knows of its greeting.
//
// A connection begins with a greeting, which names the nodes and says whether to renew. A client without one gets it in a pong.
// Every reply by datagram has a stamp that covers that greeting, and a client that meets a new stamp asks for it.
type Greeting struct {
	// Stamp went with the last greeting. It is 0 if there has been none. It and Renews are saved with the ticket.
	Stamp uint32
	// Renews is whether that greeting said that the client may renew.
	Renews bool

	missed   bool          // The last reply had another stamp.
	reviewAt time.Duration // The certificate's next review is due then.
	reviewed Terms         // The last one had these.
}

// Terms say whether the cluster renews certificates at all, and whether it has asked this client to renew.
type Terms struct{ Offered, Asked bool }

// IsMissed reports whether the last reply has shown that the greeting has changed.
func (g *Greeting) IsMissed() bool { return g.missed }

func (g *Greeting) hear(reply *pb.Reply) News {
	if reply.NodesStamp == 0 {
		return NoNews
	}
	changed := reply.NodesStamp != g.Stamp
	if reply.Hello.GetNodes() == nil {
		g.missed = changed
	} else {
		g.Stamp, g.Renews, g.missed = reply.NodesStamp, reply.Hello.Renews, false
	}
	switch {
	case g.missed:
		return MissedGreeting
	case changed:
		return NewGreeting
	}
	return NoNews
}

// TakeReview reports whether a datagram makes a review of the certificate due, and if so counts that review as done.
// A review needs the time, so this takes that from the datagram, ahead of Hear.
func (c *Cluster) TakeReview(reply *pb.Reply, now time.Duration) (_ Terms, due bool) {
	g := &c.Greeting
	asked := reply.Renew || reply.Hello.GetRenew()
	terms := Terms{Offered: g.Renews || reply.Hello.GetRenews() || asked, Asked: asked}
	isNews := terms.Offered && !g.reviewed.Offered || terms.Asked && !g.reviewed.Asked
	if now < g.reviewAt && !isNews {
		return Terms{}, false
	}
	c.hearTime(max(reply.Keys.GetTimeMs(), reply.Hello.GetTimeMs()), 0, now)
	if !c.KnowsTime() {
		return Terms{}, false
	}
	g.reviewAt, g.reviewed = now+reviewEvery, terms
	return terms, true
}
