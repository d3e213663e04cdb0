package agent

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock"
)

// keeper keeps the file at the wanted version, and runs the hook after each change.
type keeper struct {
	file     ledgerlock.Hash // This is the file's SHA-256 at the last look. It is zero for no file.
	heldCopy ledgerlock.Hash // This is that of the copy that "local hold" has left, or zero.
	held     bool
	// blind means that an action was interrupted, so no other starts before the next look.
	blind bool
	// placed means that the file held the wanted version, durably, at the last look outside a hold.
	placed bool
	// edited means that the file was changed while the agent could not keep it. The change may be a repair, so it stays
	// for as long as a newer version is on its way in.
	edited bool
	// owesHook means that the wanted version has changed, and the hook has not run since. No newer version overtakes that run.
	owesHook bool
	hooked   bool // The hook has succeeded during this process.

	run run
	// rewritten means that the file has been put back during the hook's run. rerun means that the last run was void for
	// such a reason, so the next is not disturbed: the hook itself may be what changes the file.
	rewritten, rerun bool
	// heldInRun means that a hold has begun during the run, which explains any change of the file.
	heldInRun bool
	// hookEdits means that a failed run left the file changed, so putting that right is no reason to hurry the next.
	hookEdits bool

	// failedStep and failure tell of the wanted version's latest failure, until that step succeeds.
	failedStep, failure string

	// repaired says how a directory differed when the agent last had to put the wanted version back, or is empty.
	repaired string

	retryAsked, retryTaken bool
	untidy                 bool // There may be copies that are no longer needed.
}

func (k *keeper) rerunsHook() bool { return k.run == underWay && k.rerun }

// run is how far a run of the hook has come.
type run int

const (
	idle    run = iota
	counted     // It starts once the record is saved.
	underWay
)

// looked tells what the driver has found on the appliance. It comes about once a second.
type looked struct {
	file, heldCopy ledgerlock.Hash
	held, retry    bool
	// recordStale means that the stored record or its mirror has been changed by someone else, or names a path that a link no longer leads to.
	recordStale bool
}

// unreadable stands for the SHA-256 of a file that can't be read. The write that follows meets the error.
var unreadable = ledgerlock.Hash{1}

func (e looked) happen(m *machine) {
	k := &m.keeper
	if e.file != k.file && m.admission.candidate.stage == heldBack && !m.has(m.wanted()) {
		m.admission.candidate = candidate{}
	}
	if k.heldCopy.IsZero() && !e.heldCopy.IsZero() { // The hold may have ended unseen.
		m.fileChanged()
	}
	k.file, k.heldCopy, k.retryAsked, k.blind = e.file, e.heldCopy, e.retry, false
	k.retryTaken = k.retryTaken && e.retry
	k.untidy = k.untidy || !e.heldCopy.IsZero()
	m.mustSave = m.mustSave || e.recordStale
	if e.held && !k.held {
		m.beginHold()
	} else if k.held && !e.held {
		m.note("%s is no longer held", m.path)
		m.resetPause(admissionPause, writePause, hookPause)
	}
	k.held = e.held
	if w := m.wanted(); k.placed && !k.held && e.file != w.Contents && !k.rerunsHook() {
		m.note("%s no longer holds %s: it was restored from a snapshot, or edited", m.path, w.name())
		m.fileChanged()
	}
}

// resumeFile compares the file with the record, at the start.
func (m *machine) resumeFile(look looked) {
	switch w, left := m.wanted(), m.left(); {
	case w == nil:
		m.keeper.edited = true
	case look.file == w.Contents && m.has(w):
		m.keeper.placed = m.Done
	default:
		if m.Done || left == nil || look.file != left.Contents {
			m.note("%s does not hold %s, as this agent's record says: one of them was restored from a snapshot, or the file was edited", m.path, w.name())
		}
		m.Done, m.keeper.edited = false, w.Status == onTrial || !m.has(w)
	}
	look.happen(m)
}

// fileChanged is for a file that may not hold the wanted version. What works now says nothing about that version.
func (m *machine) fileChanged() {
	m.keeper.placed, m.Done = false, false
	m.restartTests()
}

// wantedChanged forgets what concerned the version before.
func (m *machine) wantedChanged() {
	k := &m.keeper
	k.placed, k.edited, k.owesHook, k.rerun, k.hookEdits = false, false, true, false, false
	k.failedStep, k.failure, k.repaired = "", "", ""
	m.link.stage = firstTest
	m.resetPause(writePause, hookPause)
	m.callOff(forTrial)
	m.admission.candidate.stage = clearing
}

// beginHold has the hook run again, since the service may load an edit that is then undone. A trial starts again from there,
// since whatever works during a hold may be the technician's doing.
func (m *machine) beginHold() {
	m.note("%s is held, and stays as it is until \"ledgerlock local release\"", m.path)
	m.admission.released, m.keeper.owesHook, m.keeper.heldInRun = false, false, m.keeper.run == underWay
	m.fileChanged()
	if m.trial() != nil {
		m.keeper.edited = true
	} else if m.judges() { // The wait for the link counts as cut short, even if it has yet to begin.
		m.Waits = max(m.Waits, 1)
	}
}

func (s *state) mayAct() bool { return !s.keeper.held && !s.keeper.blind }

func (s *state) runsCommand() bool {
	return s.keeper.run != idle || !s.admission.checking.IsZero() || !s.admission.timing.IsZero()
}

func (s *state) writeIsDue() bool {
	k := &s.keeper
	switch {
	case !s.mayAct() || k.placed || !s.has(s.wanted()) || s.running[writePause] || s.installs():
		return false
	case k.rerunsHook(), s.rerunsCheck(), s.outOfRuns(), s.releasesTrial():
		return false
	}
	return !k.edited || !s.admits() && (s.trial() == nil || !s.running[firstHead])
}

// fileWritten ends a writeFile. The file may have been changed in spite of an error, if only a sync has failed.
type fileWritten struct {
	err     error
	changed bool
	// differed says how a directory differed from what was written, unless that was an install.
	differed string
}

func (e fileWritten) happen(m *machine) {
	k := &m.keeper
	switch {
	case m.installs() && (e.err == nil || e.changed):
		m.beginTrial()
		m.wantedChanged()
		m.admission.candidate, m.admission.skipped = candidate{}, 0
	case m.installs():
		m.failInstall(e.err)
		return
	}
	switch {
	case errors.Is(e.err, errInterrupted):
		k.blind = true
	case errors.Is(e.err, errOriginalGone):
		m.note("%s stays as it is until a new version is installed, since %v", m.path, e.err)
		m.startAfresh()
	case e.err != nil:
		m.failWrite(e.err)
	default:
		if left := m.left(); e.differed != "" && (left == nil || k.file != left.Contents) {
			k.repaired = e.differed
			m.note("%s has been put right: %s", m.path, e.differed)
		}
		k.file, k.placed, k.edited, k.rewritten = m.wanted().Contents, true, false, true
		m.resetPause(writePause)
		m.succeeded(stepWrite)
		m.running[hookPause] = m.running[hookPause] && k.hookEdits
		k.hookEdits = false
		m.restartTests()
	}
}

// failWrite counts against a trial, since the version may have filled the disk, and going back needs no room.
func (m *machine) failWrite(err error) {
	if m.trial() != nil {
		m.Runs = min(m.Runs+1, maxTries)
	}
	m.failKept(stepWrite, writePause, fmt.Errorf("cannot write %s to %s: %w", m.wanted().name(), m.path, err))
}

func (m *machine) failKept(step string, t timer, err error) {
	m.keeper.failedStep, m.keeper.failure = step, describe(err)
	if after := m.pause(t); !m.outOfRuns() {
		m.note("%v; trying again in %s", err, after)
	}
}

func (m *machine) succeeded(step string) {
	if m.keeper.failedStep == step {
		m.keeper.failedStep, m.keeper.failure = "", ""
	}
}

func (s *state) hookIsDue() bool {
	return s.mayAct() && s.keeper.placed && !s.Done && !s.runsCommand() && !s.running[hookPause] && !s.installs() &&
		!s.outOfRuns() && !s.releasesTrial() && !s.admits()
}

// skipHook stands in for the hook of an agent that has none.
func (m *machine) skipHook() {
	if !m.hooks && m.keeper.placed && !m.Done {
		m.keeper.owesHook = false
		m.hookSucceeded()
	}
}

// countRun has a trial's run on record as failed until it has succeeded.
func (m *machine) countRun() {
	m.keeper.run = counted
	if m.trial() != nil {
		m.Runs = min(m.Runs+1, maxTries)
	}
}

func (m *machine) startHook() {
	m.keeper.run, m.keeper.rewritten = underWay, false
	m.do(runHook{*m.wanted()})
}

// hookEnded ends a runHook, with a look from just after the run.
type hookEnded struct {
	err  error
	look looked
	// sameFile means that the very file that the hook was given is in place, though it may have been moved aside meanwhile.
	sameFile bool
}

// A run counts as a success only if it was on the wanted version throughout. Otherwise it may owe its success to a repair.
func (e hookEnded) happen(m *machine) {
	k, w := &m.keeper, m.wanted()
	intact := e.look.file == w.Contents && (!k.rewritten || e.sameFile)
	repeated := k.rerun
	k.run, k.rerun = idle, false
	e.look.happen(m)
	wasHeld := k.held || k.heldInRun
	k.heldInRun = false
	switch {
	case errors.Is(e.err, errInterrupted):
		k.blind = true
		m.voidRun()
	case e.err != nil:
		m.failHook(e.err)
	case intact && k.placed:
		k.owesHook = false
		m.hookSucceeded()
	case repeated && !wasHeld:
		k.rerun = true
		m.failHook(errors.New("the file was changed while it ran"))
	default:
		k.rerun = !wasHeld
		m.voidRun()
	}
}

func (m *machine) voidRun() {
	if m.trial() != nil {
		m.Runs = max(m.Runs-1, 0)
	}
}

func (m *machine) failHook(err error) {
	m.keeper.owesHook, m.keeper.hookEdits = false, !m.keeper.placed
	m.failKept(stepHook, hookPause, fmt.Errorf("the hook failed for %s: %w", m.wanted().name(), err))
}

func (m *machine) hookSucceeded() {
	m.Done, m.Runs, m.keeper.hooked = true, 0, true
	m.resetPause(hookPause)
	m.succeeded(stepHook)
	if e := m.trial(); e != nil && e.Within == 0 {
		m.pass()
	}
}

// takeRetry forgets every rejection. The request is removed only once that is on record.
func (m *machine) takeRetry() {
	k := &m.keeper
	if !k.retryAsked || k.retryTaken || k.held {
		return
	}
	k.retryTaken = true
	if e := m.newest(rejected); e != nil {
		m.note("%s may be tried again", e.name())
	} else {
		m.note("no version has been rejected, so there is none to try again")
	}
	m.remove(func(e entry) bool { return e.Status == rejected })
	m.resetPause(admissionPause)
}

// cleaned ends a tidy or a removeRetry.
type cleaned struct{ err error }

func (e cleaned) happen(m *machine) {
	k := &m.keeper
	switch {
	case errors.Is(e.err, errInterrupted):
		k.blind = true
		return
	case e.err != nil:
		m.note("%v; trying again in %s", e.err, m.pause(cleanPause))
		return
	case k.retryTaken:
		k.retryAsked, k.retryTaken = false, false
	default:
		k.untidy = false
	}
	m.resetPause(cleanPause)
}
