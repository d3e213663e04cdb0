package agent

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// report is the action that passes the reporter what holds now. It follows from the state, so a restart loses no outcome.
// A version that it leaves out keeps the outcome that it had.
type report struct {
	standing fleet.Standing
	outcomes []fleet.Outcome
	isSet    bool
}

func (m *machine) report() {
	r := report{standing: m.standing(), isSet: true}
	all := []fleet.Outcome{m.ofWanted(), m.ofRejected(), m.ofCandidate()}
	if e := m.toRelease(); e != nil {
		all = append(all, outcome(e.version, fleet.Released))
	}
	for _, o := range all {
		if i := slices.IndexFunc(r.outcomes, func(first fleet.Outcome) bool { return first.Hash == o.Hash }); i < 0 && o.Version > 0 {
			r.outcomes = append(r.outcomes, o)
		} else if i >= 0 && o.Status == fleet.Failed {
			r.outcomes[i] = o
		}
	}
	if len(r.outcomes) == 0 && !m.has(m.wanted()) && (m.running[firstHead] || m.admits()) {
		return // A file that each boot removes is about to be back, which spares two reports.
	}
	if m.reporter && (!m.told.isSet || r.standing != m.told.standing || !slices.Equal(r.outcomes, m.told.outcomes)) {
		m.told = r
		m.do(r)
	}
}

// standing gives the version that has passed here, and that the agent keeps or can go back to.
// A restore may have taken the appliance back, so the report's earlier outcomes can't stand in for this.
func (s *state) standing() fleet.Standing {
	w := s.wanted()
	standing := fleet.Standing{Held: s.keeper.held, KeepsLost: s.admission.candidate.stage == heldBack || w != nil && w.Status == lost}
	if s.has(w) && s.lastPassed() != nil {
		standing.Applied = s.lastPassed().Version
	}
	return standing
}

func (s *state) ofWanted() (none fleet.Outcome) {
	e, k := s.wanted(), &s.keeper
	switch {
	case e == nil:
		return none
	case k.failure != "":
		return failure(e.version, k.failedStep, k.failure)
	case e.Status == onTrial:
		return s.ofTrial(e)
	case k.held:
		return outcome(e.version, fleet.Held)
	case !s.Done || !k.placed:
		return none
	case s.durablyPassed != e.Hash:
		return failure(e.version, stepWrite, s.saveFailure)
	}
	applied := outcome(e.version, fleet.Applied)
	applied.Repaired = k.repaired
	return applied
}

// ofTrial never lets a hold hide a failure, or excuse a version whose link has not passed.
func (s *state) ofTrial(e *entry) (none fleet.Outcome) {
	switch held := s.keeper.held; {
	case e.Setback.Blames > 0, held && e.Setback.Step != "":
		return setbackOf(e)
	case held && s.Runs > 0 && s.keeper.run == idle:
		return failure(e.version, stepHook, "a run of the hook had not succeeded when the agent or its machine stopped")
	case held && s.Waits > 0:
		return failure(e.version, stepConfirm, "its latest test of the link had not succeeded when the file was held")
	case held && e.Within > 0:
		return s.confirming(e, "the file is held, and the trial starts again once it is released")
	case held:
		return outcome(e.version, fleet.Held)
	case e.Within > 0 && s.Runs == 0:
		return s.confirming(e, "")
	}
	return none
}

func (s *state) ofRejected() (none fleet.Outcome) {
	e := s.newest(rejected)
	switch {
	case e == nil:
		return none
	case e.Setback.Blames == 0 && e.Hash == s.admission.candidate.Hash && s.admission.candidate.delayed && !s.keeper.held:
		return outcome(e.version, fleet.Scheduled)
	case e.Setback.Verdict != blamed && e.Setback.Blames == 0 && !s.keeper.held:
		return s.confirming(e, "no new connection reached the cluster, so the agent has gone back, and may try this version again")
	case e.Setback.Verdict != blamed && e.Setback.Blames == 0:
		return setbackOf(e)
	case e != s.left() || s.Done || s.failures[hookPause] > 0:
		o := setbackOf(e)
		o.RolledBack, o.BackTo = true, e.Setback.BackTo
		return o
	case s.keeper.held:
		return setbackOf(e)
	}
	return none
}

func (s *state) ofCandidate() (none fleet.Outcome) {
	c, w := &s.admission.candidate, s.wanted()
	switch {
	case c.failure != "":
		return failure(c.version, c.failedStep, c.failure)
	case s.find(c.Hash) != nil: // Its entry speaks for it.
	case c.Version > 0 && s.refuses():
		step, why := s.refusal(c.terms)
		return failure(c.version, step, fleet.Clip(fmt.Sprintf("%s was not installed: %s", c.name(), why)))
	case s.keeper.held && (w == nil || c.isAfter(w.version)):
		return outcome(c.version, fleet.Held)
	case c.delayed:
		return outcome(c.version, fleet.Scheduled)
	case c.stage >= announcing && s.within > 0:
		return s.confirming(&c.entry, "")
	}
	return none
}

// toRelease returns the version that is about to be tried while the report may still say that the file is held, or nil.
// A wave excuses a held appliance, and the version may cut this one off.
func (s *state) toRelease() *entry {
	switch {
	case !s.reporter || s.admission.released || s.keeper.held:
		return nil
	case s.hasTurn():
		return &s.admission.candidate.entry
	case s.releasesTrial():
		return s.trial()
	}
	return nil
}

// releasesTrial is false once the hook has failed, since no wait may put off going back.
func (s *state) releasesTrial() bool {
	return s.reporter && !s.admission.released && s.has(s.trial()) && !s.Done && s.Runs == 0
}

func outcome(v version, status fleet.State) fleet.Outcome {
	return fleet.Outcome{Status: status, Version: v.Version, ID: v.ID, Hash: v.Hash, Epoch: v.Epoch}
}

func failure(v version, step, why string) fleet.Outcome {
	o := outcome(v, fleet.Failed)
	o.Step, o.Error = step, why
	return o
}

func setbackOf(e *entry) fleet.Outcome {
	return failure(e.version, e.Setback.Step, cmp.Or(e.Setback.Error, fmt.Sprint("the agent has gone back from ", e.name())))
}

func (s *state) confirming(e *entry, delay string) fleet.Outcome {
	o := outcome(e.version, fleet.Confirming)
	within, _ := s.patience(e)
	o.ConfirmWithin, o.Error = int((within+time.Second-1)/time.Second), delay
	return o
}
