package agent

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock"
)

// The cluster may lose versions, and the appliance may lose its file or its record, or get old ones back from a snapshot.
// After either, the agent asks the cluster for the facts. It writes no older version over a later one, except to go back.

// lossHeard tells that the cluster may have lost versions.
type lossHeard struct {
	// withdraws takes back every offer so far.
	withdraws bool
	// epoch is that of the last accepted loss that this process has been told of, or 0.
	epoch uint32
}

func (e lossHeard) happen(m *machine) {
	m.lastLoss = e.epoch
	m.noteEpoch(e.epoch)
	if e.withdraws {
		m.doubtAll()
		m.admission.head = entry{}
	}
	m.dropCandidate()
}

// noteEpoch takes a newer epoch for a loss. What the agent found in the file may be any version, so any loss may have taken it.
func (m *machine) noteEpoch(epoch uint32) {
	if epoch <= m.Epoch {
		return
	}
	m.Epoch = epoch
	m.doubtAll()
	for i := range m.Versions {
		if e := &m.Versions[i]; e.Version == 0 && e.Status == good && !isBlank(e.Contents) {
			e.Status = lost
		}
	}
}

func (m *machine) doubtAll() {
	m.callOff(forOthers)
	for i := range m.Versions {
		e := &m.Versions[i]
		e.Doubted = e.Version > 0 && e.Status != rejected
	}
}

// inDoubt returns a doubted version that the file holds, or that a trial would go back to. It may return nil.
func (s *state) inDoubt() *entry {
	for _, e := range []*entry{s.lastGood(), s.wanted()} {
		if e != nil && e.Doubted && e.Status != onTrial {
			return e
		}
	}
	return nil
}

// heardOfChain deals with the answer whether a version is in the chain.
func (m *machine) heardOfChain(about ledgerlock.Head, a answered) {
	switch e := m.find(about.Hash); {
	case tellsOfLoss(a.err):
		m.doubtAll()
	case a.err == nil:
		m.vouch(about.Hash, a.yes)
	case errors.Is(a.err, errCannotTell) && e.Doubted:
		m.vouch(about.Hash, false)
	}
}

// vouch notes whether the cluster has a version. A loss that no admin has accepted may yet be undone.
func (m *machine) vouch(hash ledgerlock.Hash, inChain bool) {
	e := m.find(hash)
	if e == nil || e.Status == rejected {
		return
	}
	e.Doubted = !inChain && e.Status == onTrial
	if inChain && e.Status == lost {
		e.Status = good
	} else if !inChain && e.Status == good {
		e.Status = lost
		m.noteLost(e)
	}
}

func (m *machine) noteLost(e *entry) {
	m.note("the cluster may have lost %s, so the agent goes back to that only if it would stay cut off otherwise", e.name())
}

// clear decides, if it can without the cluster, whether the file may hold a lost version that is later than the candidate.
// Only the file counts: a version that was offered, and never written, protects nothing.
// A loss that no admin has accepted may yet be undone, so until then the record's version counts even if the file is gone.
func (m *machine) clear() {
	c, w := &m.admission.candidate, m.wanted()
	switch file := m.keeper.file; {
	case !m.has(w) && c.Epoch < m.lastLoss:
		m.cleared(isBlank(file) || file == c.Contents)
	case w == nil || w.Version == 0 || w.Epoch < c.Epoch || w.Hash == c.Previous || w.Hash == c.Hash:
		m.cleared(true)
	case !c.isAfter(w.version):
		m.cleared(false)
	case !w.Doubted && w.Status != lost:
		m.cleared(true)
	}
}

func (m *machine) cleared(mayReplace bool) {
	c := &m.admission.candidate
	switch {
	case mayReplace && m.wanted() != nil && m.wanted().Hash == c.Hash:
		m.learn(c.Contents)
		*c = candidate{}
	case mayReplace:
		m.learn(c.Contents)
		c.stage = identifying
	case m.has(m.wanted()):
		c.stage = heldBack
		m.note("%s keeps %s until an admin has accepted its loss, and a new version is committed", m.path, m.wanted().name())
	default:
		c.stage, c.failedStep = heldBack, stepWrite
		c.failure = describe(fmt.Errorf("%s may hold a version that was lost, so it stays as it is until a new version is committed. "+
			"To take version %d once an admin has accepted the loss, empty the file", m.path, c.Version))
		m.note("%s", c.failure)
	}
}

// believeFile forgets a record that may be from a snapshot, if the file holds the candidate. So nothing that delays
// the candidate can make the agent write the record's older version over it.
func (m *machine) believeFile() {
	c, w := &m.admission.candidate, m.wanted()
	if w != nil && !m.has(w) && !m.mirrored && m.keeper.file == c.Contents && !m.refuses() {
		m.note("%s holds %s already, so the agent's record is out of date", m.path, c.name())
		m.startAfresh()
	}
}

// identification returns the question which version the file holds, or held at its hold, if the record may be from a snapshot.
// It returns zero if the record explains the file, or if no version lies between the record's and the candidate.
func (s *state) identification() question {
	w, k := s.wanted(), &s.keeper
	q := question{kind: askIdentity, about: s.admission.candidate.Head, heldCopy: k.heldCopy, limit: fetchTimeout}
	if w != nil {
		q.after = w.Version
		if passed := s.lastPassed(); !isBlank(k.file) && (passed == nil || passed.Contents != k.file) {
			q.file = k.file
		}
	}
	if s.has(w) || s.mirrored || q.after+1 >= q.about.Version || q.file.IsZero() && q.heldCopy.IsZero() {
		return question{}
	}
	return q
}

func (m *machine) identified(a answered) {
	m.admission.candidate.stage = waiting
	if known := m.find(a.found.Hash); a.found.Version > 0 && (known == nil || known.Status != rejected) {
		m.startAfresh()
		a.found.Status = good
		m.Versions = append([]entry{a.found}, m.Versions...)
		m.learn(a.found.Contents)
	} else if a.later > 0 {
		m.note("%s stays as it is until a new version is installed, since it may hold version %d", m.path, a.later)
		m.startAfresh()
	}
}

// startAfresh forgets all but the rejections, so the agent treats the file as it does at its very first start.
func (m *machine) startAfresh() {
	m.remove(func(e entry) bool { return e.Status != rejected })
	m.Done, m.Runs, m.keeper.placed = false, 0, false
}

// toFetch returns a version whose contents are needed and missing, or nil. None is while the record may be from a snapshot.
func (s *state) toFetch() *entry {
	c, w, last := &s.admission.candidate, s.wanted(), s.lastGood()
	switch isCurrent := s.has(w) || c.stage >= waiting || s.mirrored && s.admission.isDeleted; {
	case !isCurrent || w == nil:
		return nil
	case last != nil && !s.has(last) && (c.stage == preparing || s.trial() != nil && (s.hooks || w.Within > 0)):
		return last
	case !s.has(w) && !s.admits():
		return w
	}
	return nil
}

// forgetUnfetchable deals with what the agent once found in the file, which only its copy could bring back.
func (m *machine) forgetUnfetchable() {
	if e := m.toFetch(); e != nil && e.Version == 0 {
		m.fetched(e.Head, entry{})
		m.advanceCandidate()
	}
}

// fetched takes a version's contents, or forgets the version if they are gone. With roots, other contents than the record's count as gone.
func (m *machine) fetched(about ledgerlock.Head, found entry) {
	switch w := m.wanted(); {
	case found.Version > 0 && (!m.hasRoots() || found.Contents == m.find(about.Hash).Contents):
		e := m.find(about.Hash)
		e.version, e.Contents = found.version, found.Contents
		m.learn(found.Contents)
	case w.Head == about:
		m.note("%s stays as it is until a new version is installed, since the cluster no longer has %s", m.path, w.name())
		m.startAfresh()
	default:
		m.remove(func(e entry) bool { return e.Head == about && e.Status != rejected })
	}
}
