package access

import (
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Router is the part of route.Router that this package needs.
type Router interface {
	Ask(request *pb.Request, done func(*pb.Reply))
	Learn(*pb.ClusterMap)
}

// requireLevel reports whether the node's map has a feature level in use. If not, it takes over the call.
// Only the control group can say that the cluster lacks the level: a node that was wiped has its first map until it hears from its peers.
func (s *Clients) requireLevel(call *frontend.Call, level uint32) bool {
	if s.Map().LevelInUse() >= level {
		return true
	}
	s.Router.Ask(control.Request(new(pb.ControlCall)), func(reply *pb.Reply) {
		m := reply.Control.GetMap()
		if s.Router.Learn(m); m != nil && m.LevelInUse() < level {
			call.Fail(pb.Reply_INVALID, "%v", m.RequireLevel(level))
		} else {
			call.Unavailable("this node does not know yet whether the cluster's upgrade is finished")
		}
	})
	return false
}
