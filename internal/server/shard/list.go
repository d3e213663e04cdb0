package shard

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// page has a call for a page of objects or records answered on the node that leads its shard.
// One of records waits until that has begun to apply a new entry. One of objects waits only as a read does.
func (g *Shard) page(c *frontend.Call, answer func(*frontend.Call, *ledger.Ledger)) {
	s, l := g.set, g.ledger.Load()
	if s.reads.lists.Add(1) > access.MaxLists {
		s.reads.lists.Add(-1)
		c.Busy("too many listings are under way")
		return
	}
	probe := &pb.Request{Shard: g.Id, Call: &pb.Request_Probe{Probe: &pb.Probe{AsRead: c.Request.GetList() != nil}}}
	s.Router.AskLocal(probe, func(confirmed *pb.Reply) {
		s.Goroutines.Go(func() {
			defer s.reads.lists.Add(-1)
			switch unwanted := c.Unwanted(); {
			case confirmed.Status == pb.Reply_NOT_LEADER:
				g.set.Router.Park(c)
			case confirmed.Status != pb.Reply_OK:
				c.Answer(confirmed)
			case unwanted != "":
				c.Busy(unwanted)
			default:
				answer(c, l)
			}
		})
	})
}

func (g *Shard) answerList(c *frontend.Call, l *ledger.Ledger) {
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
