package node

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// maxLists bounds the pages that one node makes at once, or that wait for an entry.
const maxLists = 32

// permitList is permit for a List.
func permitList(who pki.Identity, request *pb.Request) (pb.Reply_Status, error) {
	list := request.GetList()
	switch request.Object = ""; {
	case len(list.GetPrefix()) > proof.MaxObjectName:
		return pb.Reply_INVALID, fmt.Errorf("a prefix has at most %d bytes", proof.MaxObjectName)
	case list.GetFirst() > list.GetLast():
		return pb.Reply_INVALID, errors.New("the range of hashes is empty")
	case !who.CanRead(string(list.GetPrefix())):
		return pb.Reply_DENIED, fmt.Errorf("%s may not list %q", who, list.GetPrefix())
	}
	return pb.Reply_OK, nil
}

// confirm has this node's own replica commit a new entry. If the reply is OK, it has applied all that was committed before.
func (g *group) confirm(done func(*pb.Reply)) {
	g.node.route(&call{request: &pb.Request{Shard: g.Id, Call: &pb.Request_Probe{Probe: new(pb.Probe)}}, from: callback(done), group: g})
}

// leadsWith reports whether this node leads the group, and its replica has been in it ever since it opened that ledger.
// One that has left may have lost what it had applied, or have skipped entries.
func (g *group) leadsWith(l *ledger.Ledger) bool { return g.leads() && g.ledger.Load() == l }

// list answers a List on the node that leads its shard.
func (g *group) list(c *call) {
	n, l := g.node, g.ledger.Load()
	if n.reads.lists.Add(1) > maxLists {
		n.reads.lists.Add(-1)
		c.busy("too many listings are under way")
		return
	}
	g.confirm(func(confirmed *pb.Reply) {
		n.tasks.Go(func() {
			defer n.reads.lists.Add(-1)
			switch {
			case confirmed.Status == pb.Reply_NOT_LEADER:
				c.Drop()
			case confirmed.Status != pb.Reply_OK:
				c.answer(confirmed)
			case c.from.backlog() > 2*maxUnread:
				c.busy("the connection has too many replies to read")
			default:
				g.answerList(c, l)
			}
		})
	})
}

func (g *group) answerList(c *call, l *ledger.Ledger) {
	switch listing, err := l.List(c.request.GetList()); {
	case err != nil:
		g.readFailed(c, err)
	case !g.leadsWith(l):
		c.Drop()
	case listing == nil:
		c.wait("shard %d no longer owns those objects", g.Id)
	default:
		c.answer(&pb.Reply{Listing: listing})
	}
}
