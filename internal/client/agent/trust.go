package agent

import "github.com/ledgerlock/ledgerlock/internal/client/approval"

// An agent with roots believes nothing that the cluster says about contents. New contents reach the file only as a candidate,
// which never has its turn while refusal objects. Any other write is of contents whose SHA-256 the record has from an earlier
// install, or from the appliance itself, and fetched (loss.go) takes no others in their place.

func (s *state) hasRoots() bool { return !s.roots.IsZero() }

// refusal says at which step, and why, the agent will not install a version. Both are empty if it may.
func (s *state) refusal(t terms) (step, why string) {
	if t.unfit != "" {
		return stepUnpack, t.unfit
	} else if why := s.Trust.Refusal(t.grant); s.hasRoots() && why != "" {
		return stepApproval, why
	}
	return "", ""
}

// resumeTrust starts afresh if the roots have changed, since their policies are numbered afresh.
func (m *machine) resumeTrust() {
	if m.Trust.Roots == m.roots {
		return
	}
	m.Trust = approval.Memory{Roots: m.roots}
	m.Next.Rank, m.Next.Final = approval.Rank{}, false
	for i := range m.Versions {
		m.Versions[i].Rank, m.Versions[i].Final = approval.Rank{}, false
	}
}

// raiseFloor is for a trial that is about to pass. It forgets the good versions below the floor, since a server that
// claims a loss, and then cuts the link, could otherwise make the agent go back to one.
func (r *record) raiseFloor() {
	var replaced approval.Rank
	if e := r.lastPassed(); e != nil {
		replaced = e.Rank
	}
	r.Trust = r.Trust.Passing(r.trial().Rank, r.trial().Contents, r.trial().Final, replaced)
	r.remove(func(e entry) bool {
		return (e.Status == good || e.Status == lost) && r.Trust.IsBarred(e.Rank, e.Contents)
	})
}

// repeatsWanted reports whether the candidate has the wanted version's contents, and is to pass as it is once that one has.
// So a replay can't restart a fleet, and the revert of a change that was only scheduled reloads nothing outside its window.
// An agent with neither roots nor --when runs its hook for every version.
func (s *state) repeatsWanted() bool {
	w := s.wanted()
	return (s.hasRoots() || s.schedules) && w != nil && w.Contents == s.admission.candidate.Contents && s.keeper.failure == ""
}

// isSettled reports whether the appliance runs with a version that has passed.
func (s *state) isSettled() bool {
	return s.trial() == nil && s.Done && s.keeper.placed && s.mayAct() && !s.runsCommand()
}

func (m *machine) passAsItIs() {
	m.note("%s has the contents of %s already, so no command runs", m.path, m.admission.candidate.name())
	m.recordNext()
	m.beginTrial()
	m.pass()
	m.Done, m.keeper.repaired, m.admission.skipped = true, "", 0
	m.dropCandidate()
}
