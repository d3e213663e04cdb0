package agent

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock"
)

// admission takes the head through its stages, until the file may be given it. The wanted version is kept meanwhile.
type admission struct {
	// head is the newest version. It is zero if that is unknown, withdrawn or a deletion.
	head      entry
	headTerms terms
	isDeleted bool // The newest version is a deletion.
	// candidate is the head, unless that is the wanted version and at hand, or an older candidate may finish first.
	candidate candidate
	checking  ledgerlock.Hash // The check runs on this version, unless it is zero.
	timing    ledgerlock.Hash // So does --when.
	skipped   int             // So many candidates in a row have been dropped once their checks had begun.
	// released means that the report no longer says that the file is held. An earlier process may have said so.
	released bool
}

type candidate struct {
	entry
	terms   terms
	stage   stage
	checked bool
	// disturbed means that its last check was void, since the file was replaced meanwhile. Writes wait for the next, so that one ends.
	disturbed bool
	// delayed means that --when has last said not now.
	delayed bool
	// inWindow means that --when has said now, since the candidate last got its turn.
	inWindow bool
	// former is what the file holds before its first version, once that has been read.
	former              entry
	failedStep, failure string
}

// stage is what a candidate needs next.
type stage int

const (
	clearing    stage = iota // It must not replace a later version that the cluster has lost.
	heldBack                 // It would. This is the end, until the head or the file changes.
	identifying              // If the record does not explain the file, the agent looks for that among the versions.
	waiting                  // It waits for its turn, and returns here whenever it loses that.
	checking
	preparing  // The version to go back to must be at hand, and known not to be lost.
	scheduling // --when must say now.
	connecting // A new connection must work now, so that the version can be blamed if none works later.
	announcing // The report must say that it is tried, since the agent may be unable to report anything later.
	rereading  // It must still be the head, since it may have waited for days with no word from the cluster.
	vetting    // It is no longer the head, and may go first only if the next version has not reverted it.
	ready
)

// maxSkips bounds the candidates in a row that give way to newer ones, so that a busy object can't starve a slow check.
// Reverted ones have a higher bound, which only an object that keeps changing back and forth reaches.
const maxSkips, maxRevertedSkips = 3, 8

// offered tells of a new head, whose contents the driver has.
type offered struct {
	entry
	terms   terms
	deleted bool
}

func (e offered) happen(m *machine) {
	a := &m.admission
	m.running[firstHead] = false
	m.noteEpoch(e.Epoch)
	m.vouch(e.Hash, true)
	m.vouch(e.Previous, true)
	a.head, a.headTerms, a.isDeleted = e.entry, e.terms, e.deleted
	m.Trust = m.Trust.Seeing(e.terms.grant.Rule)
	if e.deleted {
		a.head = entry{}
	} else if _, why := m.refusal(e.terms); why != "" && m.find(e.Hash) == nil {
		m.note("%s is not installed: %s", e.name(), why)
	}
	c, w := &a.candidate, m.wanted()
	if c.Version > 0 && c.Hash == a.head.Hash {
		return
	}
	if !c.delayed && (c.checked || c.Version > 0 && a.checking == c.Hash) {
		if a.skipped >= maxSkips && !e.deleted && (w == nil || w.Contents != e.Contents) {
			return
		}
		a.skipped++
	}
	m.dropCandidate()
}

func (m *machine) dropCandidate() {
	m.admission.candidate = candidate{}
	m.resetPause(admissionPause, questionPause, windowPause)
}

// hasTurn reports whether the candidate may go on towards the file.
func (s *state) hasTurn() bool {
	c, k := &s.admission.candidate, &s.keeper
	switch known := s.find(c.Hash); {
	case c.Version == 0 || c.stage < waiting || k.held || s.running[admissionPause] || s.running[windowPause] || s.refuses():
		return false
	case s.toReview() != nil:
		return false
	case known != nil && known.Status == rejected && (known.Setback.Step != stepConfirm || known.Setback.Pause > 0):
		return false
	case s.repeatsWanted() && !s.isSettled():
		return false
	case s.judges(), k.owesHook && s.failures[writePause] == 0 && s.failures[hookPause] == 0:
		return false
	case s.trial() != nil && s.Done && k.hooked && k.failedStep != stepConfirm:
		// A trial that only has to outlast its wait may end first, so the last good version is never far behind. A revert does not wait.
		// Nor does anything wait for an earlier process's trial, since no process may last for long enough to end it.
		return s.lastPassed() != nil && s.lastPassed().Contents == c.Contents
	}
	return true
}

// refuses reports whether the candidate may not be installed. That is asked afresh at each stage.
func (s *state) refuses() bool {
	step, _ := s.refusal(s.admission.candidate.terms)
	return step != ""
}

// admits reports whether a candidate is on its way into the file, and has met no failure or delay. It comes before the wanted version's hook.
func (s *state) admits() bool {
	c := &s.admission.candidate
	if c.Version == 0 || c.stage == heldBack || c.delayed || s.failures[admissionPause] > 0 || s.failures[questionPause] > 0 {
		return false
	}
	return c.stage < waiting && !s.keeper.owesHook || s.hasTurn()
}

// advanceCandidate takes the candidate past each stage that needs no action.
func (m *machine) advanceCandidate() {
	a := &m.admission
	c := &a.candidate
	if m.installs() {
		return
	}
	if c.Version > 0 && c.Hash != a.head.Hash && !m.hasTurn() {
		m.dropCandidate()
	}
	if c.Version == 0 && a.head.Version > 0 {
		c.entry, c.terms = a.head, a.headTerms
	}
	if w := m.wanted(); m.has(w) && w.Hash == c.Hash {
		*c = candidate{}
	}
	if c.stage > waiting && !m.hasTurn() {
		c.stage, c.inWindow, c.former = waiting, false, entry{}
	}
	if c.stage > scheduling && m.awaitsWindow() {
		c.stage = scheduling
	}
	if c.stage > rereading && m.runsCommand() { // The command may take minutes.
		c.stage = rereading
	}
	for c.Version > 0 && !m.keeper.held && m.passesStage() {
		c.stage++
	}
	m.forgetUnfetchable()
}

func (m *machine) passesStage() bool {
	a := &m.admission
	switch c := &a.candidate; c.stage {
	case clearing:
		m.clear()
		return c.stage == identifying && m.passesStage()
	case identifying:
		m.believeFile()
		return m.identification() == question{}
	case waiting:
		return m.hasTurn() && (a.released || !m.reporter)
	case checking:
		if m.repeatsWanted() {
			m.passAsItIs()
			return false
		}
		c.checked = c.checked || !m.checks
		return c.checked
	case preparing:
		e := m.lastGood()
		return e == nil || !m.canFail() || m.has(e) && !e.Doubted
	case scheduling:
		return !m.awaitsWindow()
	case connecting:
		return m.within == 0
	case announcing:
		return m.within == 0 || !m.reporter
	case vetting:
		return c.Version == 1 || a.skipped >= maxRevertedSkips
	}
	return false
}

// canFail reports whether a new trial could fail, and so needs something to go back to.
func (s *state) canFail() bool { return s.hooks || s.within > 0 }

func (s *state) rerunsCheck() bool {
	return s.admission.candidate.disturbed && !s.admission.checking.IsZero()
}

func (s *state) checkIsDue() bool {
	return s.admission.candidate.stage == checking && s.mayAct() && !s.runsCommand()
}

// checkEnded ends a runCheck.
type checkEnded struct{ err error }

func (e checkEnded) happen(m *machine) {
	c := &m.admission.candidate
	isCandidate := m.admission.checking == c.Hash
	m.admission.checking = ledgerlock.Hash{}
	c.disturbed = isCandidate && errors.Is(e.err, errDisturbed)
	switch {
	case errors.Is(e.err, errInterrupted):
		m.keeper.blind = true
	case !isCandidate, c.disturbed:
	case e.err != nil:
		m.failCandidate(stepCheck, fmt.Errorf("the check failed for %s, which was not installed: %w", c.name(), e.err))
	default:
		c.checked, c.failedStep, c.failure = true, "", ""
	}
}

// failCandidate puts the candidate off. A failure with a step is reported.
func (m *machine) failCandidate(step string, err error) {
	if c := &m.admission.candidate; step != "" {
		c.failedStep, c.failure = step, describe(err)
	}
	m.note("%v; trying again in %s", err, m.pause(admissionPause))
}

// connected deals with the test of the link that comes before an install. Contents that have been good here get one try
// even if it fails: a version that has passed may have come to shut out new connections, and only a revert can undo that.
func (m *machine) connected(a answered) {
	c := &m.admission.candidate
	isRepeat := m.find(c.Hash) != nil
	wasGood := slices.ContainsFunc(m.Versions, func(e entry) bool { return (e.Status == good || e.Status == lost) && e.Contents == c.Contents })
	switch {
	case a.err == nil && a.head != c.Head && (isRepeat || m.admission.skipped < maxSkips):
		m.failCandidate("", fmt.Errorf("%s was not installed: it is no longer the head", c.name()))
		return
	case a.err != nil && (isRepeat || !wasGood):
		m.failCandidate("", fmt.Errorf("%s was not installed: a new connection does not reach the cluster: %w", c.name(), a.err))
		return
	case a.err != nil:
		m.note("a new connection does not reach the cluster, but one did with the contents of %s, so that is tried", c.name())
	}
	c.stage = announcing
}

// reread deals with the reading of the head that comes before every install.
func (m *machine) reread(a answered) {
	switch c := &m.admission.candidate; {
	case a.err != nil:
		m.admission.skipped = 0
		m.failCandidate("", fmt.Errorf("%s was not installed: the cluster does not say that it is still the head: %w", c.name(), a.err))
	case a.head == c.Head:
		c.stage = ready
	case a.head.Version > c.Version && m.admission.skipped >= maxSkips:
		c.stage = vetting
	default:
		m.giveWay()
	}
}

// vetted deals with the answer whether the candidate has been reverted.
func (m *machine) vetted(a answered) {
	if a.yes || a.err != nil {
		m.giveWay()
		return
	}
	m.admission.candidate.stage = ready
}

// giveWay is for a candidate that is no longer the head. It waits if the newer version has yet to come.
func (m *machine) giveWay() {
	a := &m.admission
	if a.candidate.Hash == a.head.Hash {
		m.failCandidate("", fmt.Errorf("%s was not installed: it is no longer the head", a.candidate.name()))
		return
	}
	a.skipped++
	m.dropCandidate()
}

func (s *state) mayInstall() bool {
	return s.admission.candidate.stage == ready && s.mayAct() && !s.runsCommand() && !s.installs()
}

// lacksFormer reports whether the file's own contents are all that a trial could go back to, and have yet to be read.
func (s *state) lacksFormer() bool {
	return s.wanted() == nil && s.canFail() && s.admission.candidate.former.Status == ""
}

// fileRead ends a readFile.
type fileRead struct {
	err       error
	sum       ledgerlock.Hash
	directory directoryID // This is zero for a file.
}

// With a link to test, anything that works now is better than nothing, even no file. What the file holds after a loss may be a lost version.
func (e fileRead) happen(m *machine) {
	c := &m.admission.candidate
	c.former = entry{Contents: e.sum, Status: good, Directory: e.directory}
	switch {
	case e.err != nil:
		m.failCandidate(stepWrite, fmt.Errorf("%s was not installed: %w", c.name(), e.err))
	case isBlank(e.sum) && m.within == 0:
		c.former.Status = rejected
	case m.lastLoss > 0 && !isBlank(e.sum) && e.sum != c.Contents:
		c.former.Status = lost
		m.noteLost(&c.former)
	}
	m.learn(e.sum)
}

// recordNext names the candidate in the record, which comes before the write.
func (m *machine) recordNext() {
	c := &m.admission.candidate
	if m.wanted() == nil && (c.former.Status == good || c.former.Status == lost) {
		m.Versions = slices.Insert(m.Versions, 0, c.former)
	}
	m.Next = entry{version: c.version, Contents: c.Contents, Status: onTrial, Within: m.within, Rank: c.terms.grant.Rank, Final: c.terms.grant.Final}
	m.Next.Replaced, m.Next.Reverts = m.changeTo(c.Contents)
	if earlier := m.find(c.Hash); earlier != nil {
		m.Next.Setback = earlier.Setback
	}
}

// failInstall leaves the wanted version as it was, with its trial if it has one.
func (m *machine) failInstall(err error) {
	if errors.Is(err, errInterrupted) {
		m.keeper.blind = true
	} else {
		m.failCandidate(stepWrite, fmt.Errorf("cannot write %s to %s: %w", m.Next.name(), m.path, err))
	}
	m.Next = entry{}
	if m.admission.candidate.former.Status != "" {
		m.remove(func(e entry) bool { return e.Status != rejected })
	}
}
