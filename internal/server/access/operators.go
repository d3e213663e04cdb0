package access

import (
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// An operator may see every object's name, receipts and verdicts, and close rollouts' IDs, which is all that an abort does.
// It has no key, and no contents but what package redact makes of reports and plans.

// permitOperator is for the calls on an object.
func permitOperator(who *pki.Identity, request *pb.Request) *pb.Reply {
	looks := request.GetRead() != nil || request.GetLookup() != nil || request.GetEvidence() != nil
	if !looks && request.GetResolve() == nil || request.TurnToken != 0 || request.GetRead().GetStandsFor() != nil {
		return refusal(pb.Reply_DENIED, "%s may not read or write %q", who, request.Object)
	}
	// A plan's other marks would have everyone told that the rollout has finished, or been reverted.
	if _, _, page, ok := proof.CutPlanPage(request.Object); ok && !looks && !strings.HasPrefix(page, proof.AbortMark) {
		return refusal(pb.Reply_DENIED, "%s may only abort a rollout", who)
	}
	return nil
}

// NeedsOperatorsService reports whether a call that has been admitted is for package redact: an operator's read of contents,
// or its closure or ban of an ID anywhere but on that ID's own root.
func (s *Sender) NeedsOperatorsService(request *pb.Request) bool {
	if s.Who.Role != pki.Operator {
		return false
	}
	_, isRoot := proof.IsPlanRoot(request.Object)
	return request.GetRead().GetContents() || request.GetResolve() != nil && !isRoot || len(request.GetList().GetBan()) > 0
}

var noKey = make([]byte, seal.KeySize)

// hideSecrets leaves no key and no sealed contents in a reply to an operator, whatever has made it.
// It replaces what it hides, since other replies may share that.
func (s *Sender) hideSecrets(reply *pb.Reply) {
	if s.Who.Role != pki.Operator || reply == nil {
		return
	}
	if k := reply.Keys; len(k.GetSecret())+len(k.GetActiveKey())+len(k.GetNextKey()) > 0 {
		reply.Keys = &pb.Keys{Secret: noKey, Active: k.Active, ActiveKey: noKey, Next: k.Next, NextKey: noKey, TimeMs: k.TimeMs, PeriodMs: k.PeriodMs}
	}
	if sealed := reply.Contents; len(sealed) > 0 {
		reply.Contents = make([]*pb.Sealed, len(sealed))
		for i := range sealed {
			reply.Contents[i] = &pb.Sealed{Redacted: sealed[i].Redacted}
		}
	}
}
