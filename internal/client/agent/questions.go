package agent

import (
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
)

// question is something that the machine needs to know from the cluster. The driver answers it within its limit (source.go).
type question struct {
	kind  questionKind
	about ledgerlock.Head
	limit time.Duration

	// For askReach:
	stage testStage
	delay time.Duration
	// For askIdentity:
	after          ledgerlock.Version
	file, heldCopy ledgerlock.Hash
}

type questionKind int

const (
	// calledOff is never asked. It differs from every question, so the one that is due is asked afresh.
	calledOff questionKind = iota + 1
	// askReach waits for the delay, and then opens new connections until the cluster answers on one.
	askReach
	// askConnect reads the head on one new connection.
	askConnect
	// askHead reads the head on the connection that is open.
	askHead
	// These three ask whether the version is in the object's chain.
	askToClear
	askAboutDoubt
	askBeforeGoingBack
	// askContents fetches the version, or answers that it is gone.
	askContents
	// askApproval fetches the version for its approval.
	askApproval
	// askIdentity compares the file, and the hold's copy, with the versions between two.
	askIdentity
	// askReverted asks whether the version after this one has put back the one before it.
	askReverted
	// These two wait until the report has every outcome. A report that fails holds up no version.
	askToRelease
	askToAnnounce
)

// askTimeout bounds each short question, and fetchTimeout each that may bring megabytes over a slow link.
const askTimeout, fetchTimeout = 30 * time.Second, 5 * time.Minute

// slot holds one question at a time. A test of the link is long, so it has its own.
type slot int

const forTrial, forOthers slot = 0, 1

// answered ends an ask.
type answered struct {
	slot slot
	err  error
	took time.Duration
	yes  bool
	head ledgerlock.Head
	// found is the version that was fetched, or that the hold's copy has. The driver has its contents. It is zero for none.
	found entry
	// grant is that version's.
	grant approval.Grant
	// later is a version that the file may hold, or 0.
	later ledgerlock.Version
}

// ask makes a question the one that is under way in a slot.
func (m *machine) ask(s slot, q question) {
	if m.asked[s] == q {
		return
	}
	m.asked[s] = q
	m.do(ask{s, q})
	if q.kind == askReach {
		m.countWait(q)
	}
}

func (m *machine) callOff(s slot) {
	if m.asked[s].kind != 0 {
		m.asked[s] = question{kind: calledOff}
	}
}

// nextQuestion returns the most urgent question, or zero.
func (s *state) nextQuestion() question {
	c := &s.admission.candidate
	about := func(kind questionKind, e *entry, limit time.Duration) question {
		return question{kind: kind, about: e.Head, limit: limit}
	}
	switch {
	case s.keeper.held || s.installs():
		return question{}
	case s.outOfRuns() && (s.toFetch() == nil || s.failures[questionPause] > 0):
		return s.lastQuestion()
	case s.toRelease() != nil:
		return about(askToRelease, s.toRelease(), contactTimeout)
	case c.stage == announcing:
		return about(askToAnnounce, &c.entry, contactTimeout)
	case s.running[questionPause]:
	case c.Version > 0 && c.stage == clearing:
		return about(askToClear, s.wanted(), askTimeout)
	case c.stage == identifying:
		return s.identification()
	case s.inDoubt() != nil: // The link may be gone by the time that the answer is needed.
		return about(askAboutDoubt, s.inDoubt(), askTimeout)
	case s.toFetch() != nil:
		return about(askContents, s.toFetch(), fetchTimeout)
	case s.toReview() != nil:
		return about(askApproval, s.toReview(), fetchTimeout)
	}
	switch {
	case c.stage == connecting:
		return about(askConnect, &c.entry, min(s.within, askTimeout))
	case c.stage == rereading && !s.runsCommand():
		return about(askHead, &c.entry, askTimeout)
	case c.stage == vetting:
		return about(askReverted, &c.entry, fetchTimeout)
	}
	return question{}
}

func (a answered) happen(m *machine) {
	q, c := m.asked[a.slot], &m.admission.candidate
	m.asked[a.slot] = question{}
	assert(q.kind > calledOff, "only a question that is under way is answered")
	switch q.kind {
	case askReach:
		m.linkTested(q, a)
	case askConnect:
		m.connected(a)
	case askHead:
		m.reread(a)
	case askReverted:
		m.vetted(a)
	case askToRelease:
		m.admission.released = true
	case askToAnnounce:
		c.stage = rereading
	case askBeforeGoingBack:
		m.heardOfChain(q.about, a)
		m.giveUpOnHook(a)
	default:
		if a.err != nil && !errors.Is(a.err, errCannotTell) {
			m.note("cannot learn what the cluster has of version %d: %v; trying again in %s", q.about.Version, a.err, m.pause(questionPause))
			return
		}
		m.resetPause(questionPause)
		m.learnFrom(q, a)
	}
}

func (m *machine) learnFrom(q question, a answered) {
	switch q.kind {
	case askToClear:
		m.heardOfChain(q.about, a)
		m.cleared(a.yes || a.err != nil) // The head is a later version of the same epoch, and a retention alone is no loss.
	case askAboutDoubt:
		m.heardOfChain(q.about, a)
	case askContents:
		m.fetched(q.about, a.found)
	case askApproval:
		m.reviewed(q.about, a.grant)
	case askIdentity:
		m.identified(a)
	}
}
