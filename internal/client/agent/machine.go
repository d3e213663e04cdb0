package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
)

// step makes every decision of the agent. It does no I/O, reads no clock, and knows contents only by their SHA-256.
//
// It takes note of an event, and then works out from the state alone what should be under way. So a restart needs no
// plan of its own, and a question that has become pointless is called off without anybody remembering to.
// A changed record is saved before anything is done or reported that rests on it.
//
// At most one action works on the appliance, and it is the last. Its result must be the next event, except that other
// events may come while a command runs.
func step(s state, e event) (state, []action) {
	m := machine{state: s, saved: s.record, savedCopies: s.copies()}
	m.Versions, m.known = slices.Clone(s.Versions), slices.Clone(s.known)
	e.happen(&m)
	m.takeRetry()
	m.skipHook()
	m.advanceCandidate()
	if !m.save() {
		m.report()
		m.ask(forTrial, m.linkTest())
		m.ask(forOthers, m.nextQuestion())
		m.prepare()
		if !m.save() {
			m.act()
		}
	}
	m.forgetContents()
	assert(m.isSound(), "only the last version is on trial")
	return m.state, m.actions
}

// machine is a state during one step.
type machine struct {
	state
	actions     []action
	saved       record // This is the record as the last step left it.
	savedCopies []ledgerlock.Hash
}

// settings is what the decisions need of a Config.
type settings struct {
	path                               string // This is only for messages.
	checks, schedules, hooks, reporter bool
	within                             time.Duration
	roots                              ledgerlock.Hash // This is zero for none.
}

// state is the record, and what only this process knows.
type state struct {
	settings
	record
	keeper    keeper
	admission admission
	link      linkTests

	// known has the contents that are at hand. The head's count only once that is cleared, since the record may be from a snapshot.
	known []ledgerlock.Hash
	// mirrored means that the record had a mirror beside the file at the start, so the file holds no later version.
	mirrored bool
	// lastLoss is the epoch of the last accepted loss that this process has been told of, or 0.
	lastLoss uint32

	// saveFailure is the error of the last save, or empty. mustSave asks for a save though the record has not changed.
	saveFailure string
	mustSave    bool
	// durable means that the next start will find the record as it is. A save that fails may still have written the mirror.
	durable bool
	// durablyPassed is the last version to have passed in a durable record. No restart puts it on trial again.
	durablyPassed ledgerlock.Hash

	asked    [2]question
	running  [timers]bool
	failures [timers]int // These count the failures in a row of what each timer paces.
	told     report
}

// event is something that the driver tells the machine. Each is defined beside the code that deals with it.
type event interface{ happen(*machine) }

// action is something that the machine has the driver do. It is one of the types below, or a report.
type action any

type (
	// note tells the operator something.
	note string
	// setTimer asks for a timerEnded, in the place of any earlier one of that timer.
	setTimer struct {
		timer timer
		after time.Duration
	}
	// ask calls off the question in a slot, whose answer must then never come, and asks another unless that is zero.
	ask struct {
		slot     slot
		question question
	}

	// saveRecord stores copies of some contents beside the file, and then the record. It ends with recordSaved.
	saveRecord struct {
		record record
		copies []ledgerlock.Hash
		// isCurrent is false while the record may be from a snapshot. Such a record starts no mirror.
		isCurrent bool
	}
	// readFile takes the file's contents into memory. It ends with fileRead.
	readFile struct{}
	// writeFile replaces the file, unless it is held. It ends with fileWritten. An install also yields to a loss, and to the agent's end.
	writeFile struct {
		entry   entry
		install bool
	}
	// These three start nothing if the file is held. They end with checkEnded, whenEnded and hookEnded.
	runCheck struct{ entry entry }
	runWhen  struct{ entry entry }
	runHook  struct{ entry entry }
	// tidy removes the copies that are no longer needed, and removeRetry the request for another try. They end with cleaned.
	tidy        struct{ copies []ledgerlock.Hash }
	removeRetry struct{}
)

// errInterrupted ends an action that was not taken because the agent is ending, the file is held, or there was a loss. It is no failure.
var errInterrupted = errors.New("interrupted")

func (m *machine) do(a action) { m.actions = append(m.actions, a) }

func (m *machine) note(format string, args ...any) { m.do(note(fmt.Sprintf(format, args...))) }

// started is the first event.
type started struct {
	record   record
	mirrored bool
	known    []ledgerlock.Hash // The file, or a copy beside it, has each of these contents.
	look     looked
}

func (e *started) happen(m *machine) {
	m.record, m.mirrored, m.known = e.record, e.mirrored, slices.Clone(e.known)
	m.Versions = slices.Clone(m.Versions)
	m.mustSave = true
	m.resumeTrust()
	m.noteDurable()
	switch w, file := m.wanted(), e.look.file; {
	case !m.installs():
	case file != m.Next.Contents && (w == nil || file == w.Contents):
		m.dropNext()
	default: // The appliance may have booted with that version, even if the file has been changed since.
		m.beginTrial()
	}
	m.setTimer(firstHead, contactTimeout)
	m.resumeTrial()
	m.resumeFile(e.look)
}

// save asks for a save if one is due, and reports whether it has. A record that names neither a version nor an approval is not worth one.
func (m *machine) save() bool {
	copies := m.copies()
	changed := !m.equal(&m.saved) || !slices.Equal(copies, m.savedCopies)
	if !changed && (!m.mustSave || m.running[savePause]) || m.wanted() == nil && !m.installs() && m.Trust == (approval.Memory{Roots: m.Trust.Roots}) {
		return false
	}
	isCurrent := m.wanted() == nil || m.has(m.wanted()) || m.installs() || len(copies) > 0
	m.do(saveRecord{m.record, copies, isCurrent})
	return true
}

// recordSaved ends a saveRecord.
type recordSaved struct {
	err     error
	durable bool
}

func (e recordSaved) happen(m *machine) {
	m.mustSave, m.saveFailure, m.durable = e.err != nil, "", false
	m.keeper.untidy = true
	if e.durable {
		m.noteDurable()
	}
	if e.err == nil {
		m.resetPause(savePause)
		return
	}
	m.saveFailure = describe(fmt.Errorf("cannot write the agent's record: %w", e.err))
	switch {
	case m.installs():
		m.failInstall(e.err)
	case m.keeper.run == counted && m.canGoBack(): // The version may have filled the disk, and going back needs no room.
		m.keeper.run = idle
		m.failKept(stepHook, hookPause, fmt.Errorf("cannot record the hook's run for %s: %w", m.wanted().name(), e.err))
	}
	if !m.running[savePause] {
		m.note("%s; trying again in %s", m.saveFailure, m.pause(savePause))
	}
}

func (m *machine) noteDurable() {
	m.durable = true
	if e := m.lastPassed(); e != nil {
		m.durablyPassed = e.Hash
	}
}

// prepare changes the record for an action that must be on record before it is taken.
func (m *machine) prepare() {
	switch {
	case m.mayInstall() && !m.lacksFormer():
		m.recordNext()
	case m.writeIsDue() && m.trial() != nil && !m.durable: // A restart would trust a run of the hook on other contents.
		m.failWrite(errors.New(m.saveFailure))
	case m.hookIsDue():
		m.countRun()
	}
}

// act picks the action on the appliance, if one is due.
func (m *machine) act() {
	k := &m.keeper
	switch {
	case m.installs():
		m.do(writeFile{m.Next, true})
	case k.run == counted:
		m.startHook()
	case m.mayInstall():
		m.do(readFile{})
	case m.writeIsDue():
		m.do(writeFile{*m.wanted(), false})
	case m.checkIsDue():
		m.admission.checking = m.admission.candidate.Hash
		m.do(runCheck{m.admission.candidate.entry})
	case m.whenIsDue():
		m.admission.timing = m.admission.candidate.Hash
		m.do(runWhen{m.admission.candidate.entry})
	case !m.mayAct() || m.mustSave && m.wanted() != nil || m.running[cleanPause]:
	case k.retryTaken:
		m.do(removeRetry{})
	case k.untidy && k.placed:
		m.do(tidy{m.copies()})
	}
}

// retains reports whether the driver must keep some contents in memory.
func (s *state) retains(sum ledgerlock.Hash) bool {
	return slices.Contains(s.known, sum) || sum == s.admission.head.Contents || sum == s.admission.candidate.Contents
}

// has reports whether the file may be given an entry's contents. The entry may be nil.
func (s *state) has(e *entry) bool {
	return e != nil && (e.Version == 0 && e.Contents.IsZero() || slices.Contains(s.known, e.Contents))
}

func (m *machine) learn(sum ledgerlock.Hash) {
	if !sum.IsZero() && !slices.Contains(m.known, sum) {
		m.known = append(m.known, sum)
	}
}

// forgetContents keeps only those that the file may be given.
func (m *machine) forgetContents() {
	a := &m.admission
	needed := []*entry{m.wanted(), m.lastGood(), m.lastPassed(), &a.candidate.entry, &a.candidate.former}
	m.known = slices.DeleteFunc(m.known, func(sum ledgerlock.Hash) bool {
		return !slices.ContainsFunc(needed, func(e *entry) bool { return e != nil && e.Contents == sum })
	})
}

// copies lists the contents that must lie beside the file, so that a later process can put it right without the cluster.
func (s *state) copies() (sums []ledgerlock.Hash) {
	add := func(e *entry) {
		if s.has(e) && e.Directory.IsZero() && !slices.Contains(sums, e.Contents) {
			sums = append(sums, e.Contents)
		}
	}
	for _, e := range []*entry{s.trial(), &s.Next} {
		if e != nil && e.Version > 0 && (s.hooks || e.Within > 0) {
			add(s.lastGood())
		}
		if e != nil && e.Within > 0 {
			add(s.lastPassed())
		}
	}
	if s.left() != nil || s.keeper.held {
		add(s.wanted())
	}
	return sums
}

// timer names one of the machine's timers. Most pace the attempts at something that fails.
type timer int

const (
	admissionPause timer = iota
	questionPause
	writePause
	hookPause
	savePause
	cleanPause
	windowPause
	firstHead // A cluster that is in reach has named the head when this ends.
	rejection // This counts down the pauses of rejected versions.
	timers
)

const firstPause, maxPause = time.Second, 5 * time.Minute

type timerEnded timer

func (e timerEnded) happen(m *machine) {
	wasRunning := m.running[e]
	m.running[e] = false
	if wasRunning && timer(e) == rejection {
		m.countDown(m.link.slice)
	}
}

func (m *machine) setTimer(t timer, after time.Duration) {
	m.running[t] = true
	m.do(setTimer{t, after})
}

// pause puts off the next attempt, for twice as long after each failure. It returns for how long.
func (m *machine) pause(t timer) time.Duration {
	after := doubled(firstPause, m.failures[t], maxPause)
	m.failures[t]++
	m.setTimer(t, after)
	return after
}

func (m *machine) resetPause(timers ...timer) {
	for _, t := range timers {
		m.running[t], m.failures[t] = false, 0
	}
}

// doubled doubles a duration some times, up to a limit.
func doubled(d time.Duration, times int, limit time.Duration) time.Duration {
	for ; times > 0 && d < limit; times-- {
		d *= 2
	}
	return min(d, limit)
}
