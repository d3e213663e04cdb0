package redact

import (
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An operator may abort rollouts, and close no other ID, since a pipeline's IDs can be derived. So its node reads the root of the ID's plan,
// and passes a closure or a ban on only under that plan's prefix. An ID that is too old to get a plan may have lost one, and can be closed anywhere.

// maxPlans bounds the prefixes that are remembered. A root never changes, so each is read about once for an abort.
const maxPlans = 1 << 10

// closureOf returns the ID that a request closes, and the object or the prefix on which it does.
func closureOf(request *pb.Request) (id []byte, where string) {
	if list := request.GetList(); list != nil {
		return list.Ban, string(list.Prefix)
	}
	return request.GetResolve().GetId(), request.Object
}

// isKnownAbort reports whether a closure is known to be of a rollout. The caller holds the lock.
func (s *Service) isKnownAbort(request *pb.Request) bool {
	id, where := closureOf(request)
	prefix, known := s.prefixes[string(id)]
	return known && strings.HasPrefix(where, prefix)
}

// close answers an operator's closure or ban.
func (s *Service) close(request *pb.Request) *pb.Reply {
	encoded, where := closureOf(request)
	id, err := proof.IDOf(encoded)
	if err != nil {
		return &pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}
	}
	prefix, planned, failure := s.findPlan(id)
	switch {
	case failure != nil:
		return failure
	case !planned || !strings.HasPrefix(where, prefix):
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: "an operator may close only the ID of a rollout that has a plan, and only under its prefix"}
	}
	s.mu.Lock()
	if len(s.prefixes) == maxPlans {
		clear(s.prefixes)
	}
	s.prefixes[string(encoded)] = prefix
	s.mu.Unlock()
	return s.ask(request.CloneVT())
}

// findPlan returns the prefix of an ID's plan, or else the reply for a failure to find that out.
func (s *Service) findPlan(id proof.ID) (prefix string, planned bool, failure *pb.Reply) {
	if id.Time().Before(time.UnixMilli(control.PlanFloor(s.Map()))) {
		return "", true, nil
	}
	root := proof.PlanRoot(id)
	reply := s.ask(&pb.Request{Object: root, Call: &pb.Request_Read{Read: &pb.Read{Nonce: id[:], From: 1, Limit: 1, Contents: true, TakesCompressed: true}}})
	if reply.Status == pb.Reply_OK && len(reply.Contents) > 0 && reply.Contents[0].Transaction != nil {
		prefix, _, _, _ = proof.CutPlanPage(access.PlanNameIn(open(root, reply, 0))) // A root that does not open is still a rollout's.
		return prefix, true, nil
	} else if reply.Status == pb.Reply_DAMAGED {
		return "", true, nil
	} else if reply.Status != pb.Reply_OK {
		return "", false, call.StatusOnly(reply)
	}
	reply = s.ask(&pb.Request{Object: root, Call: &pb.Request_Lookup{Lookup: &pb.Lookup{Id: id[:]}}})
	if reply.Status != pb.Reply_OK && reply.Status != pb.Reply_TOO_OLD {
		return "", false, call.StatusOnly(reply)
	}
	return "", reply.Status == pb.Reply_TOO_OLD, nil
}
