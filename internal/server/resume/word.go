package resume

import (
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// maxWordWait bounds how long a node waits for an anchor to store the word, whatever the caller allows.
const maxWordWait = 10 * time.Minute

// giveWord attests the lives that a plan names, and waits a little until they have filled each other.
// It leaves in the plan what has become of them.
func (s *Service) giveWord(found *survey, plan *pb.ResumePlan, author string, within time.Duration) {
	var failures []error
	patient := s.caller()
	patient.Timeout = max(patient.Timeout, min(within, maxWordWait))
	if plan.FirstStart { // Once any set serves, one that has missed the word must not look as if it had been installed again.
		failures = s.attest(patient, found, plan, true)
	}
	if errors.Join(failures...) == nil {
		failures = s.attest(patient, found, plan, false)
	}
	plan.Given = true
	var attested []string
	for i, err := range failures {
		if err != nil {
			plan.Given, plan.Obstacles = false, append(plan.Obstacles, err.Error())
		} else if plan.Anchors[i].NeedsWord {
			attested = append(attested, plan.Anchors[i].Name)
		}
	}
	if len(attested) > 0 && !plan.FirstStart {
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

// attest returns a failure or nil for each of a plan's anchors.
func (s *Service) attest(caller anchoradmin.Caller, found *survey, plan *pb.ResumePlan, prepare bool) []error {
	failures := make([]error, len(plan.Anchors))
	s.inBursts(len(plan.Anchors), func(i int) {
		a := plan.Anchors[i]
		if !a.NeedsWord {
			return
		}
		word := &pb.AnchorCall_Attest{Life: a.Life, Budget: a.Budget, Prepare: prepare}
		if plan.FirstStart { // The anchor's volume may be empty.
			word.First = found.FirstRecords(a.Name)
		}
		_, failures[i] = caller.Attest(s.Ctx, found.Anchor(a.Name), word)
	})
	return failures
}
