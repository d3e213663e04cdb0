package resume

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// clientsCallWithin is how many election time-outs the clients and the other machines get, to bring their evidence.
const clientsCallWithin = 30

// resumeUnattended gives the word for anchors whose folders give it in advance, for as long as one wait lasts.
// It does only what an admin's plain confirmation would, so any evidence of a rollback still refuses it.
// The nodes of a set take turns, so that a large cluster is not asked by all of them at once.
func (s *Service) resumeUnattended(wait uint64) {
	for told := ""; ; {
		m := s.currentMap()
		self := m.Node(s.ID)
		if self == nil {
			return
		}
		own := newSet(m, m.AnchorSetOf(self.Anchors[0]))
		for range 1 + slices.Index(own.nodes, self.Name) {
			if !s.Sleep(clientsCallWithin*s.Election) || s.wait.Load() != wait {
				return
			}
		}
		if s.inspect(own); !slices.ContainsFunc(own.reports, func(r *pb.AnchorReport) bool { return r.GetAutoResume() || r.GetObjection() != "" }) {
			continue
		}
		found := s.survey()
		plan, err := found.plan(new(pb.Resume))
		if err != nil || found.hasNewerMap() {
			continue
		}
		s.recordRollback(found, plan)
		if refusal := found.whyNotUnattended(plan); refusal != "" && refusal != told {
			s.Logger.Error("cannot resume without an admin: see ledgerlock resume", "reason", refusal)
			told = refusal
		} else if refusal == "" && plan.Token != "" {
			s.Logger.Warn("resuming without an admin, since the anchors have auto_resume")
			s.giveWord(found, plan, "")
		}
	}
}

func (v *survey) whyNotUnattended(plan *pb.ResumePlan) string {
	for _, s := range v.sets {
		for i, r := range s.reports {
			if r.GetObjection() != "" && len(s.nodes) > 0 {
				return s.Anchors[i].Name + " has been told that " + r.Objection
			}
		}
	}
	if i := slices.IndexFunc(plan.Anchors, func(a *pb.ResumePlan_Anchor) bool { return a.NeedsWord && !a.AutoResume }); i >= 0 {
		return plan.Anchors[i].Name + " does not have auto_resume"
	}
	switch {
	case plan.FirstStart:
		return "this looks like the cluster's first start"
	case plan.Token == "":
		return strings.Join(slices.Concat(plan.Vetoes, plan.Obstacles), "; ")
	case v.anyAnchor(isLevel1):
		return "an anchor's data is from before the upgrade"
	case len(v.strangers()) > 0:
		return "this node's map is too old to have " + strings.Join(v.strangers(), ", ")
	}
	return v.missingEvidence()
}

// recordRollback leaves the proof of a rollback, if there is one, with the anchors that wait. Otherwise the refusal
// would last only as long as the node or the client that has brought it.
func (s *Service) recordRollback(found *survey, plan *pb.ResumePlan) {
	if rollbacks := found.rollbacks(found.anchored()); len(rollbacks) > 0 && len(found.strangers()) == 0 {
		s.inBursts(len(plan.Anchors), func(i int) {
			if a := plan.Anchors[i]; a.NeedsWord && a.AutoResume {
				_, _ = s.caller().Object(s.Ctx, found.Anchor(a.Name), rollbacks[0]) // The next survey tries again.
			}
		})
	}
}

// watchOldAnchor keeps an anchor of a cluster that this one has replaced from being resumed by auto_resume, should it get power again.
// Each node of the control group looks for it many times within the wait of that cluster's nodes.
func (s *Service) watchOldAnchor(old *pb.AnchorInfo) {
	caller := s.caller()
	caller.Network, caller.Timeout = s.Dialer.Plain(), 3*time.Second // A longer dial would try ever less often.
	for s.Sleep(time.Second) {
		if m := s.Map(); m.Shard(control.Group).MemberOn(s.ID) != nil {
			_, _ = caller.Object(s.Ctx, old, "the restore "+m.RestoreTag()+" has replaced this cluster") // It is meant to be off.
		}
	}
}
