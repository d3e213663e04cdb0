package agent

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// An agent with --when asks that command just before each install. Only a candidate waits, so going back, a repair and a
// trial's further runs of the hook never do. An answer is used once: a candidate that loses its turn afterwards asks again.

// maxWindowPause is the longest time between two runs of the command.
const maxWindowPause = 10 * time.Second

// awaitsWindow reports whether the candidate needs --when to say now. Contents that the agent has found in the file are no change.
func (s *state) awaitsWindow() bool {
	c := &s.admission.candidate
	isInFile := s.keeper.edited && s.keeper.file == c.Contents
	return s.schedules && !c.inWindow && !isInFile && !s.undoesLastChange(c.Contents)
}

func (s *state) whenIsDue() bool {
	return s.admission.candidate.stage == scheduling && s.mayAct() && !s.runsCommand()
}

// whenEnded ends a runWhen.
type whenEnded struct{ err error }

// notNow is the only failure that means to wait. Any other is reported, so a broken command can't stall a rollout unseen.
const notNow = exitStatus(1)

func (e whenEnded) happen(m *machine) {
	c := &m.admission.candidate
	isCandidate := m.admission.timing == c.Hash && c.stage == scheduling
	m.admission.timing = ledgerlock.Hash{}
	switch {
	case errors.Is(e.err, errInterrupted):
		m.keeper.blind = true
	case !isCandidate:
	case errors.Is(e.err, notNow):
		if !c.delayed {
			m.note("%s is scheduled: it waits for its window", c.name())
		}
		c.delayed, c.failedStep, c.failure = true, "", ""
		m.admission.skipped = 0
		m.setTimer(windowPause, doubled(firstPause, m.failures[windowPause], maxWindowPause))
		m.failures[windowPause]++
	case e.err != nil:
		m.failCandidate(stepWhen, fmt.Errorf("--when must exit 0 or 1, so %s was not installed: %w", c.name(), e.err))
	case c.delayed && m.checks: // The appliance may have changed since the check.
		c.delayed, c.checked, c.stage = false, false, checking
	default:
		c.delayed, c.inWindow, c.failedStep, c.failure = false, true, "", ""
	}
}

// undoesLastChange reports whether some contents are those from before the appliance's last change, and so need no window.
// A change that was itself such a revert does not count, so a fix that is rolled out a second time waits.
func (r *record) undoesLastChange(sum ledgerlock.Hash) bool {
	last := r.lastPassed()
	return last != nil && (last.Contents == sum || last.Replaced == sum && !last.Reverts)
}

// changeTo returns the facts that a new entry with some contents records, whether or not the agent has --when.
func (r *record) changeTo(sum ledgerlock.Hash) (replaced ledgerlock.Hash, reverts bool) {
	switch last, trial := r.lastPassed(), r.trial(); {
	case last == nil:
		return ledgerlock.Hash{}, false
	case last.Contents != sum:
		return last.Contents, r.undoesLastChange(sum)
	case trial == nil:
		return last.Replaced, last.Reverts
	case trial.Contents == sum:
		return trial.Replaced, trial.Reverts
	default:
		return trial.Contents, true
	}
}
