package shard

import (
	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// afterAnyFence takes over a call that passes no shard. It goes on with it only if some group confirms that the caller was checked
// against its last revocation. A revocation has returned only once every group has it, so any group will do.
func (s *Set) afterAnyFence(c *call.Call, then func()) {
	if c.Caller.Checked() == 0 { // The caller can't be revoked.
		then()
		return
	}
	s.Goroutines.Go(func() {
		answered, passes := s.askFences(c.Caller.Checked(), []*pb.ShardInfo{{Id: s.lastFence.Load()}})
		if !answered {
			answered, passes = s.askFences(c.Caller.Checked(), s.Map().Shards)
		}
		switch {
		case passes:
			then()
		case answered:
			s.Router.OldMap().Notify()
			c.Unavailable(access.OldRevocations)
		default:
			c.Unavailable(access.Isolated)
		}
	})
}

// vouchesForMap reports whether a majority of some group knows of no newer map, and so of no other revocation. If not, it has answered the call.
func (s *Set) vouchesForMap(c *call.Call, m *pb.ClusterMap) bool {
	answered, latest := s.CompareMap(m)
	switch {
	case !answered:
		c.Unavailable(access.Isolated)
	case !latest:
		s.Router.OldMap().Notify()
		c.Busy("this node has not heard of the latest map")
	}
	return latest
}

// askFences returns the first answer of some groups, to a request with this mark of its revocations.
func (s *Set) askFences(checked uint64, groups []*pb.ShardInfo) (answered, passes bool) {
	type answer struct {
		group        uint32
		given, stale bool
	}
	answers := host.NewMailbox[answer](s.Runtime)
	for _, group := range groups {
		probe := &pb.Request{Shard: group.Id, Checked: checked, Call: &pb.Request_Probe{Probe: &pb.Probe{AsRead: true}}}
		s.Router.AskWithin(s.Timeout(), probe, func(reply *pb.Reply) {
			stale := reply.Detail == access.OldRevocations || checked <= reply.Control.GetKeyring().GetRevocations()
			answers.Put(answer{group.Id, stale || reply.Status == pb.Reply_OK, stale})
		})
	}
	for left := len(groups); left > 0 && answers.Wait(s.Ctx, host.Forever); {
		for _, a := range answers.Take() {
			if left--; a.given {
				s.lastFence.Store(a.group)
				return true, !a.stale
			}
		}
	}
	return false, false
}
