package shard

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// page has a call for a page of objects or records answered by a goroutine of its own.
func (g *Shard) page(c *call.Call, answer func(*call.Call, *ledger.Ledger)) {
	s := g.set
	if s.reads.lists.Add(1) > access.MaxLists {
		s.reads.lists.Add(-1)
		c.Busy("too many listings are under way")
		return
	}
	g.whenCurrent(c, answer, func(job func()) {
		s.Goroutines.Go(func() {
			defer s.reads.lists.Add(-1)
			job()
		})
	})
}

// whenCurrent has a call wait as a read does, until this node is known to lead. It then gives run the job that answers the call.
func (g *Shard) whenCurrent(c *call.Call, answer func(*call.Call, *ledger.Ledger), run func(job func())) {
	l := g.ledger.Load()
	probe := &pb.Request{Shard: g.Id, Call: &pb.Request_Probe{Probe: &pb.Probe{AsRead: true}}}
	g.set.Router.AskLocal(probe, func(confirmed *pb.Reply) {
		run(func() {
			switch unwanted := c.Replier.Unwanted(); {
			case confirmed.Status == pb.Reply_NOT_LEADER:
				g.set.Router.Park(c)
			case confirmed.Status != pb.Reply_OK:
				c.Caller.HideAlarm(confirmed)
				c.Answer(confirmed)
			case unwanted != "":
				c.Busy(unwanted)
			default:
				answer(c, l)
			}
		})
	})
}

func (g *Shard) answerList(c *call.Call, l *ledger.Ledger) {
	switch listing, err := l.List(c.Request.GetList(), len(g.set.Map().Shards)-1); {
	case err != nil:
		g.ReadFailed(c, err)
	case !g.LeadsWith(l):
		g.set.Router.Park(c)
	case listing == nil:
		c.Unavailable("shard %d no longer owns those objects", g.Id)
	default:
		listing.LaterEnds = endsBetween(g.set.Map(), listing.Last, c.Request.GetList().Last)
		c.Answer(&pb.Reply{Listing: listing})
	}
}

// endsBetween returns the last hashes of the shards that end above one hash and below another, in order.
func endsBetween(m *pb.ClusterMap, above, below uint64) (ends []uint64) {
	for _, s := range m.Shards {
		if above < s.Last && s.Last < below {
			ends = append(ends, s.Last)
		}
	}
	slices.Sort(ends)
	return ends
}
