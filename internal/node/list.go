package node

import (
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// maxLists bounds the pages that one node makes at once, or that wait for an entry.
const maxLists = 32

// list answers a List on the node that leads its shard.
func (g *group) list(c *call) {
	n, l := g.node, g.ledger.Load()
	if n.reads.lists.Add(1) > maxLists {
		n.reads.lists.Add(-1)
		c.Busy("too many listings are under way")
		return
	}
	g.confirm(func(confirmed *pb.Reply) {
		n.tasks.Go(func() {
			defer n.reads.lists.Add(-1)
			switch {
			case confirmed.Status == pb.Reply_NOT_LEADER:
				g.node.park(c)
			case confirmed.Status != pb.Reply_OK:
				c.Answer(confirmed)
			case c.Conn.Overdrawn():
				c.Busy("the connection has too many replies to read")
			default:
				g.answerList(c, l)
			}
		})
	})
}

func (g *group) answerList(c *call, l *ledger.Ledger) {
	switch listing, err := l.List(c.Request.GetList()); {
	case err != nil:
		g.readFailed(c, err)
	case !g.leadsWith(l):
		g.node.park(c)
	case listing == nil:
		c.Unavailable("shard %d no longer owns those objects", g.Id)
	default:
		c.Answer(&pb.Reply{Listing: listing})
	}
}
