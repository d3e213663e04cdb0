package agent

import (
	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
)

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

// resumeTrust starts afresh if the roots have changed, since their policies are numbered afresh. A start without roots forgets nothing.
func (m *machine) resumeTrust() {
	if !m.hasRoots() || m.Trust.Roots == m.roots {
		return
	}
	m.Trust = approval.Memory{Roots: m.roots}
	m.Next.Rank, m.Next.Final = approval.Rank{}, false
	for i := range m.Versions {
		e := &m.Versions[i]
		e.Rank, e.Final, e.Unapproved = approval.Rank{}, false, false
	}
}

// toReview returns a version that the appliance runs, or would go back to, and whose approval these roots have yet to read.
// It may have a newer policy, or be final, so no candidate has its turn until this is nil.
func (s *state) toReview() *entry {
	for _, e := range []*entry{s.lastPassed(), s.trial()} {
		if s.hasRoots() && e != nil && e.Version > 0 && e.Rank == (approval.Rank{}) && !e.Unapproved {
			return e
		}
	}
	return nil
}

// reviewed takes note of such a version's approval. The grant is zero if the version is gone.
func (m *machine) reviewed(about ledgerlock.Head, g approval.Grant) {
	m.Trust = m.Trust.Seeing(g.Rule)
	e := m.find(about.Hash)
	if g.Payload != e.Contents || (approval.Memory{}).Seeing(g.Rule).Refusal(g) != "" { // Its own policy judges it, since it runs already.
		e.Unapproved = true
		return
	}
	e.Rank, e.Final = g.Rank, g.Final
	if e.Status != onTrial {
		m.raiseFloor(*e)
	}
}

// raiseFloor is for a version that passes. It forgets the other good versions below the floor, since a server that
// claims a loss, and then cuts the link, could otherwise make the agent go back to one.
func (r *record) raiseFloor(passed entry) {
	if passed.Rank == (approval.Rank{}) {
		return
	}
	var replaced approval.Rank
	if e := r.lastPassed(); e != nil && e.Hash != passed.Hash {
		replaced = e.Rank
	}
	r.Trust = r.Trust.Passing(passed.Rank, passed.Contents, passed.Final, replaced)
	r.remove(func(e entry) bool {
		return (e.Status == good || e.Status == lost) && e.Hash != passed.Hash && r.Trust.IsBarred(e.Rank, e.Contents)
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
