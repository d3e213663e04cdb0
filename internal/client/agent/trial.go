package agent

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

const (
	// maxTries bounds both the runs of the hook and the waits for the link in one trial.
	maxTries = 3
	// settleTime passes after the hook before a connection counts. Go's resolver goes by the old /etc/hosts and /etc/resolv.conf
	// for so long, and many a reload takes effect just after its command has returned.
	settleTime = 5 * time.Second
	// promptReturn is how soon after going back the link must work, for one trial to be enough to blame the version.
	// A link that returns later may have come back by itself, at the end of an outage.
	promptReturn = settleTime + contactTimeout

	// A version that was excused waits for at most maxExcusedPause. One that was blamed for the link waits for firstRejection,
	// and four times as long after each further blame. An outage can look just like a cut, so no such rejection is final.
	maxExcusedPause = time.Hour
	firstRejection  = time.Hour
	maxRejection    = 4096 * time.Hour
	// maxSlice is how much of such a pause a restart can lose.
	maxSlice = 10 * time.Minute
)

// linkTests is how far the tests of the link have come since the hook, or since the start.
type linkTests struct {
	stage testStage
	// hurry is the time for a quickTest. passedAfter is how long the first test took.
	hurry, passedAfter time.Duration
	// slice is what the rejection timer was last set to.
	slice time.Duration
}

type testStage int

const (
	// firstTest begins settleTime after the hook, so a change that cuts the link at once fails early.
	firstTest testStage = iota
	// lastTest begins Within after the hook, and ends the trial.
	lastTest
	// quickTest and briefTest take the place of firstTest once maxTries waits have been cut short. A watchdog may keep
	// restarting a machine that is cut off, so the link must work at once, and again after settleTime.
	quickTest
	briefTest
	// returnTest follows going back. It shows whether the version was at fault.
	returnTest
)

// resumeTrial takes up a trial and the rejections, at the start. An excused version need not wait any longer.
func (m *machine) resumeTrial() {
	if m.trial() != nil && m.Waits >= maxTries && m.canGoBack() {
		m.link.stage, m.link.hurry = quickTest, max(contactTimeout>>(2*(m.Waits-maxTries)), time.Second)
	}
	for i := range m.Versions {
		if s := &m.Versions[i].Setback; s.Verdict == excused {
			s.Pause = 0
		}
	}
	m.countDown(0)
}

// restartTests takes a trial back to before its first test. A wait that this ends has not failed.
func (m *machine) restartTests() {
	if q := m.asked[forTrial]; q.kind == askReach && q.stage != returnTest {
		m.callOff(forTrial)
		if q.stage != lastTest {
			m.Waits = max(m.Waits-1, 0)
		}
	}
	if m.link.stage == lastTest {
		m.link.stage = firstTest
	}
}

// judges reports whether the agent has gone back for the link, and has yet to see whether that helps.
func (s *state) judges() bool { return s.left() != nil && s.left().Setback.Verdict == pending }

// patience returns a trial's wait, and how long each test of its link may take.
func (s *state) patience(e *entry) (within, limit time.Duration) {
	within = cmp.Or(s.within, e.Within)
	return within, max(within, settleTime+within/2)
}

// linkTest returns the test that should be under way, or zero.
func (s *state) linkTest() question {
	e := s.trial()
	switch {
	case s.keeper.held:
		return question{}
	case s.judges():
		if !s.Done && s.has(s.wanted()) && s.failures[hookPause] < maxTries && s.failures[writePause] < maxTries {
			return question{} // The good version's hook gets its runs first.
		}
		_, limit := s.patience(s.left())
		return question{kind: askReach, stage: returnTest, limit: limit}
	case e == nil || e.Within == 0:
		return question{}
	case !s.Done && (s.has(e) || !s.canGoBack()): // A trial that has lost its file can't fetch that without the link.
		return question{}
	}
	within, limit := s.patience(e)
	q := question{kind: askReach, stage: s.link.stage, delay: settleTime, limit: limit}
	switch s.link.stage {
	case quickTest:
		q.delay, q.limit = 0, s.link.hurry
	case briefTest:
		q.limit = min(limit, promptReturn)
	case lastTest:
		q.delay = max(within-s.link.passedAfter, 0)
		q.limit += q.delay
	}
	return q
}

// countWait has a wait on record as failed until it has succeeded.
func (m *machine) countWait(q question) {
	if q.stage != lastTest && q.stage != briefTest && m.keeper.failedStep != stepConfirm {
		m.Waits = min(m.Waits+1, 2*maxTries)
	}
}

// linkTested deals with the end of a test.
func (m *machine) linkTested(q question, a answered) {
	e := m.trial()
	switch {
	case q.stage == returnTest:
		m.judge(a)
	case a.err != nil:
		when := fmt.Sprint("within ", q.limit, " after")
		switch q.stage {
		case quickTest, briefTest:
			when = fmt.Sprintf("in %d starts of the agent after", m.Waits)
		case lastTest:
			when = fmt.Sprint("for ", q.limit-q.delay, " from the last test of")
		}
		m.failLink(fmt.Errorf("no new connection reached the cluster %s %s: %w", when, e.name(), a.err))
	case q.stage == quickTest:
		m.link.stage = briefTest
	case !m.Done: // The contents, or newer ones, will come.
		m.Waits, m.link.stage, m.link.passedAfter = 0, lastTest, 0
	default:
		m.succeeded(stepConfirm)
		if within, _ := m.patience(e); q.stage == lastTest || within <= settleTime {
			m.pass()
			return
		}
		m.Waits, m.link.stage, m.link.passedAfter = 0, lastTest, a.took
	}
}

func (m *machine) failLink(err error) {
	m.link.stage = firstTest
	if to := m.fallback(true); to != nil {
		m.goBack(*to, stepConfirm, describe(err), pending)
		return
	}
	if m.keeper.failedStep != stepConfirm {
		m.note("%v; it stays, since there is nothing to go back to", err)
	}
	m.keeper.failedStep, m.keeper.failure = stepConfirm, describe(err)
}

// canGoBack reports whether there is a trial that may have something to go back to.
func (s *state) canGoBack() bool {
	e := s.trial()
	return e != nil && (s.isWayBack(s.lastGood()) || e.Within > 0 && s.isWayBack(s.lastPassed()))
}

// isWayBack is false for nil, and for what the agent found in the file if the trial has those very contents.
func (s *state) isWayBack(e *entry) bool {
	return e != nil && (e.Version > 0 || e.Contents != s.trial().Contents)
}

// fallback returns what a failed trial can go back to now, or nil. That is the last good version. Only an appliance that
// is cut off takes one that the cluster may have lost, since it could otherwise never get another.
func (s *state) fallback(cutOff bool) *entry {
	if e := s.lastGood(); s.isWayBack(e) && s.has(e) && (cutOff || !e.Doubted) {
		return e
	} else if e := s.lastPassed(); s.isWayBack(e) && s.has(e) && cutOff {
		return e
	}
	return nil
}

// outOfRuns reports whether the hook has had all its runs. The agent then asks once more about the version to go back to.
func (s *state) outOfRuns() bool { return s.Runs >= maxTries && s.keeper.run == idle && s.canGoBack() }

// lastQuestion needs no answer, so it is brief. It is briefer still if the machine may not stay up for long with this version.
func (s *state) lastQuestion() question {
	q := question{kind: askBeforeGoingBack, about: s.trial().Head, limit: contactTimeout}
	if e := s.lastGood(); e != nil && e.Version > 0 {
		q.about = e.Head
	}
	if s.keeper.failure == "" {
		q.limit = time.Second
	}
	return q
}

// giveUpOnHook deals with the answer to lastQuestion.
func (m *machine) giveUpOnHook(a answered) {
	e := m.trial()
	why := cmp.Or(m.keeper.failure, fmt.Sprintf("the hook did not succeed for %s in %d runs, and the agent or its machine stopped at the last", e.name(), maxTries))
	cutOff := e.Within > 0 && a.err != nil && !errors.Is(a.err, errCannotTell)
	if to := m.fallback(cutOff); to != nil && !tellsOfLoss(a.err) {
		m.goBack(*to, stepHook, why, blamed)
		return
	}
	m.Runs--
	m.note("%s; trying again, since there is nothing that is known to be good to go back to", why)
}

func (m *machine) goBack(to entry, step, why string, v verdict) {
	switch {
	case to.Status == lost || to.Doubted:
		m.note("%s; going back to %s, though the cluster may have lost that, since the appliance would stay cut off otherwise", why, to.name())
	case step == stepConfirm && to.Version > 0:
		m.note("%s; going back to %s, which the cluster had when it was last reached", why, to.name())
	default:
		m.note("%s; going back to %s", why, to.name())
	}
	m.reject(to, step, why, v)
	m.wantedChanged()
}

// judge blames the version that the agent has left if the link works without it. After a hold or a restart, nothing shows when the link returned.
func (m *machine) judge(a answered) {
	e := m.left()
	s := &e.Setback
	if prompt := a.took <= promptReturn && m.Waits <= 1; a.err == nil && (prompt || s.Slow) {
		s.Verdict, s.Pause = blamed, doubled(firstRejection, 2*s.Blames, maxRejection)
		s.Blames++
		m.note("the link works again, so %s is rejected: it is tried again in %s, in case that was an outage", e.name(), s.Pause)
	} else {
		_, limit := m.patience(e)
		s.Verdict, s.Pause = excused, doubled(limit, s.Excuses, maxExcusedPause)
		s.Excuses++
		if a.err == nil {
			s.Slow = true
			m.note("the link was slow to return, so %s may not have been at fault: it is tried again in %s", e.name(), s.Pause)
		} else {
			m.note("going back did not restore the link, so %s was not at fault: it is tried again in %s, or once the cluster is back", e.name(), s.Pause)
		}
	}
	m.Waits = 0
	m.countDown(0)
}

// countDown takes some time off the pauses of the rejected versions. They are on record, so restarts can't make them last for ever.
func (m *machine) countDown(passed time.Duration) {
	m.link.slice = 0
	for i := range m.Versions {
		s := &m.Versions[i].Setback
		s.Pause = max(s.Pause-passed, 0)
		if s.Pause > 0 {
			m.link.slice = min(s.Pause, cmp.Or(m.link.slice, maxSlice))
		}
	}
	if m.link.slice > 0 {
		m.setTimer(rejection, m.link.slice)
	}
}
