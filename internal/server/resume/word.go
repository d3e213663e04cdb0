package resume

import (
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// giveWord attests the lives that a plan names, and waits a little until they have filled each other.
// It leaves in the plan what has become of them.
func (s *Service) giveWord(found *survey, plan *pb.ResumePlan, author string) {
	failures := make([]error, len(plan.Anchors))
	s.inBursts(len(plan.Anchors), func(i int) {
		a := plan.Anchors[i]
		if !a.NeedsWord {
			return
		}
		word := &pb.AnchorCall_Attest{Life: a.Life, Budget: a.Budget}
		if plan.FirstStart { // The anchor's volume may be empty.
			word.First = found.FirstRecords(a.Name)
		}
		_, failures[i] = s.caller().Attest(s.Ctx, found.Anchor(a.Name), word)
	})
	plan.Given = true
	var attested []string
	for i, err := range failures {
		if err != nil {
			plan.Given, plan.Obstacles = false, append(plan.Obstacles, err.Error())
		} else if plan.Anchors[i].NeedsWord {
			attested = append(attested, plan.Anchors[i].Name)
		}
	}
	if len(attested) > 0 && !plan.FirstStart && found.LevelInUse() >= register.Level {
		s.noteWord(author, plan.Token, attested)
	}
	end := s.Runtime.Elapsed() + s.callTimeout()
	s.inBursts(len(plan.Anchors), func(i int) {
		for a := plan.Anchors[i]; a.NeedsWord && failures[i] == nil; {
			report, err := s.caller().Inspect(s.Ctx, found.Anchor(a.Name))
			now := describeAnchor(a.Name, report, err)
			if a.State, a.Detail = now.State, now.Detail; report.GetLife().GetState() != pb.AnchorLifeState_LIFE_ATTESTED || s.Runtime.Elapsed() > end || !s.Sleep(s.Election/8) {
				return
			}
		}
	})
}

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
		if s.inspect(own); !slices.ContainsFunc(own.reports, (*pb.AnchorReport).GetAutoResume) {
			continue
		}
		found := s.survey()
		plan, err := found.plan(new(pb.Resume))
		if err != nil || found.hasNewerMap() {
			continue
		}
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
