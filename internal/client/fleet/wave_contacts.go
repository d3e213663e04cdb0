package fleet

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file asks the nodes who is in touch: before a wave's commits, after them, and once the wave has been watched.

const (
	// moveTime is how long the nodes allow an agent whose connection has ended to show up elsewhere.
	moveTime = 3 * time.Second
	// watchPoll is the least pause between two counts while a wave is watched.
	watchPoll = time.Second
)

// eachContact asks the nodes about agents, a batch at a time, and passes on the answers in order.
func (f Fleet) eachContact(ctx context.Context, agents iter.Seq[reportOn], each func(reportOn, Contact)) error {
	nodes := &inquiry{Fleet: f}
	for _, batch := range batches(agents, batchSize) {
		markers := make([]string, len(batch))
		for i, agent := range batch {
			markers[i] = agent.markerName()
		}
		contacts, err := nodes.contacts(ctx, markers)
		if err != nil {
			return err
		}
		for i, agent := range batch {
			each(agent, contacts[i])
		}
	}
	return nil
}

func (f Fleet) contactsOf(ctx context.Context, agents []reportOn) ([]Contact, error) {
	contacts := make([]Contact, 0, len(agents))
	err := f.eachContact(ctx, slices.Values(agents), func(_ reportOn, c Contact) { contacts = append(contacts, c) })
	return contacts, err
}

// before returns what is to be recorded of an agent before its commit.
func (c Contact) before() absentee {
	if c.owesEarlier {
		return absentee{}
	}
	switch c.found {
	case pb.Contact_ONLINE:
		return absentee{}
	case pb.Contact_OFF:
		return absentee{offBefore, c.stamp}
	case pb.Contact_DISCONNECTED, pb.Contact_LEAVING:
		return absentee{disconnectedBefore, c.stamp}
	default:
		return absentee{Absence: unknownBefore}
	}
}

// showsReturn reports whether an agent has been in touch since its absence was recorded, even if the change has then cut it off.
func (c Contact) showsReturn(a absentee) bool {
	return c.Presence == Online || a.Absence.mayExcuse() && !c.LastContact.IsZero() && c.stamp != a.Stamp
}

// showsAbsence reports whether every node vouches that an agent is off, and has not been in touch since its absence was recorded.
// A node that does not answer, or that has restarted since, may have given it the change.
func (c Contact) showsAbsence(a absentee) bool {
	off := c.Presence == Off || c.found == pb.Contact_LEAVING && a.Absence == offBefore // Its dead connection may only now have ended.
	return off && a.Absence.mayExcuse() && a.Stamp != 0 && c.stamp == a.Stamp
}

// enter records that some objects join the open wave, and which of their agents are off. It comes just before their commits.
// It stores a record even if all are online, so that no slower run can add an older finding afterwards.
func (w *waves) enter(ctx context.Context, batch []target) error {
	var objects []nameKey
	var agents []reportOn
	starts := map[string]proof.Version{}
	for _, t := range batch {
		if w.closes(t) {
			continue
		}
		objects, starts[t.Object] = append(objects, keyOfName(t.Object)), t.Start
		for _, r := range w.listed.on(t.Object) {
			if !r.deleted {
				agents = append(agents, reportOn{r.name, t.Object})
			}
		}
	}
	return w.log.add(ctx, func() (waveRecord, error) {
		contacts, err := w.contactsOf(ctx, agents)
		// In a large fleet somebody is always leaving, so only the start of a wave waits to see where they have gone.
		if err == nil && w.entered != w.log.open && slices.ContainsFunc(contacts, func(c Contact) bool { return c.found == pb.Contact_LEAVING }) {
			if err = w.pause(ctx, moveTime); err == nil {
				contacts, err = w.contactsOf(ctx, agents)
			}
		}
		if w.entered = w.log.open; err != nil {
			return waveRecord{}, err
		}
		if err := w.denyOwedExcuses(ctx, agents, contacts, starts); err != nil {
			return waveRecord{}, err
		}
		news, err := w.absencesBefore(ctx, agents, contacts)
		// An object of a wave that has passed has committed, and must not vouch for a later wave.
		joining := slices.DeleteFunc(slices.Clone(objects), func(key nameKey) bool { return w.log.has(key) && int(w.log.waveOf[key]) < w.log.open })
		return waveRecord{Wave: w.log.open, Objects: joining, Agents: news}, err
	})
}

// denyOwedExcuses marks the agents that are off, and silent in the unfinished rollout that made their heads.
// That change may have cut them off, and this one may still have it, so they stay silent here too.
func (w *waves) denyOwedExcuses(ctx context.Context, agents []reportOn, contacts []Contact, starts map[string]proof.Version) error {
	var off []int
	for i, agent := range agents {
		if contacts[i].before().Absence.mayExcuse() && starts[agent.object] > 0 {
			off = append(off, i)
		}
	}
	makers, outcomes, s := make([]proof.ID, len(off)), make([]Outcome, len(off)), w.contentsSweep(nil)
	err := s.run(ctx, len(off), func(ctx context.Context, n int) (err error) {
		agent := agents[off[n]]
		makers[n], outcomes[n], err = w.findUnfinished(ctx, agent, starts[agent.object], s)
		return fatal(unlessGone(err))
	})
	for n := 0; n < len(off) && err == nil; n++ {
		if makers[n] == (proof.ID{}) {
			continue
		}
		if w.makers[makers[n]] == nil {
			w.makers[makers[n]], err = w.readWaveLog(ctx, makers[n])
		}
		if err == nil {
			c, absent := &contacts[off[n]], w.makers[makers[n]].absences[agents[off[n]].key()]
			excused := absent.Absence.mayExcuse() && !c.showsReturn(absent)
			reported := outcomes[n].Status == Failed || outcomes[n].Status == Applied && absent.Absence != lostInWatch
			c.owesEarlier = !excused && !reported
		}
	}
	return err
}

// findUnfinished returns the other rollout that made a version, if that is unfinished, and what an agent has said of the version.
func (w *waves) findUnfinished(ctx context.Context, agent reportOn, version proof.Version, s *sweep) (proof.ID, Outcome, error) {
	head, err := w.Client.Receipt(ctx, agent.object, version)
	if errors.Is(err, ErrNotFound) || head.ID == w.ID {
		return proof.ID{}, Outcome{}, nil
	} else if err != nil {
		return proof.ID{}, Outcome{}, err
	}
	maker, err := w.origins.of(ctx, head.ID)
	if err != nil || !maker.unfinished {
		return proof.ID{}, Outcome{}, err
	}
	report, err := w.Client.ReadAuthored(ctx, agent.report, 0)
	s.holds(report.Contents)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeleted) {
		err = nil
	}
	made := commit{hash: shortHash(head.Head.Hash[:])}
	return head.ID, made.outcomeIn(ParseReport(report.Contents, agent.object)), err
}

// absencesBefore returns what the contacts add to the records. Another run may have committed to an object meanwhile,
// and so have cut its agent off. So an absence counts only if the ID still has no verdict there, now that the nodes have answered.
func (w *waves) absencesBefore(ctx context.Context, agents []reportOn, contacts []Contact) (map[nameKey]absentee, error) {
	var changed []int
	for i, agent := range agents {
		if contacts[i].before() != w.log.absences[agent.key()] {
			changed = append(changed, i)
		}
	}
	pending := make([]bool, len(changed))
	const width = maxCalls / 4 // These calls are made beside an earlier stage's commits.
	err := w.sweep(width, nil).run(ctx, len(changed), func(ctx context.Context, n int) error {
		a, err := w.Client.Lookup(ctx, agents[changed[n]].object, w.ID)
		pending[n] = err == nil && a.State == Unknown
		return fatal(err)
	})
	news := map[nameKey]absentee{}
	for n, i := range changed {
		if pending[n] || contacts[i].Presence == Online {
			news[agents[i].key()] = contacts[i].before()
		}
	}
	return news, err
}

// noteReturns records which absent agents have been back. From then on they owe a report, like any other.
func (w *waves) noteReturns(ctx context.Context, everyAgent bool) error {
	return w.log.add(ctx, func() (waveRecord, error) {
		back, err := w.tally.checkContacts(ctx, w.listed, w.judged(), everyAgent)
		return waveRecord{Agents: back}, err
	})
}

// checkContacts asks the nodes about the agents whose state depends on their contact, and returns the absent ones that have been back.
// With everyAgent it also asks about all that have applied the version, to find clones among them.
func (t *tally) checkContacts(ctx context.Context, listed reportIndex, commits []commit, everyAgent bool) (back map[nameKey]absentee, _ error) {
	back, contacts := map[nameKey]absentee{}, map[nameKey]contactState{}
	afterLoss := t.Client.MayHaveLost()
	var unvouched []source
	doubtedLevels := map[nameKey]bool{}
	makers := map[nameKey]*waveLog{} // These have recorded the absence of an agent.
	agents := t.agentsWith(listed, commits, func(s source) bool {
		if s.absence != inTouch && t.log.absences[s.key()].Absence == inTouch {
			makers[s.key()] = s.about.maker
		}
		if s.said().oldAgent != "" {
			doubtedLevels[s.key()] = true
			return true
		}
		return s.needsContact(everyAgent)
	})
	err := t.eachContact(ctx, agents, func(agent reportOn, c Contact) {
		key := agent.key()
		log := cmp.Or(makers[key], t.log)
		absent := log.absences[key]
		returned := absent.Absence != inTouch && c.showsReturn(absent)
		if returned && log == t.log {
			back[key] = absentee{}
		} else if returned {
			delete(log.absences, key)
		}
		for _, r := range listed.on(agent.object) {
			if afterLoss && r.name == agent.report && r.version > 0 && !c.sharesReport && !c.vouchesFor(r.reportHeads) {
				unvouched = append(unvouched, source{reportOn: agent, reportHeads: r.reportHeads, listed: &r})
			}
		}
		if c.level >= envelopeLevel && doubtedLevels[key] {
			t.provenNew[key] = true
		}
		switch {
		case c.sharesReport:
			contacts[key] = contactShared
		case c.owesReport && c.Presence == Online:
			contacts[key] = contactOwing
		case c.Presence == Online:
			contacts[key] = contactOnline
		case returned:
			contacts[key] = contactReturned
		case c.showsAbsence(absent):
			contacts[key] = contactStillOff
		}
	})
	if err == nil {
		err = t.doubtAfterLoss(ctx, unvouched, contacts)
	}
	if err == nil {
		t.contacts = contacts
	}
	return back, err
}

func (s source) needsContact(everyAgent bool) bool {
	switch status := s.said().status; {
	case s.about.stake == settled:
		return false
	case s.absence != inTouch, status == Held, status == Scheduled:
		return true
	case status == Applied:
		return everyAgent || s.contact == contactShared || s.contact == contactOwing
	}
	return s.about.stake == settledCanary
}

// doubtAfterLoss counts an agent as owing news if its report of success is from before a loss, which may have taken a later failure.
func (t *tally) doubtAfterLoss(ctx context.Context, unvouched []source, contacts map[nameKey]contactState) error {
	unvouched = slices.DeleteFunc(unvouched, func(s source) bool { return s.said().status != Applied })
	if len(unvouched) == 0 {
		return nil
	}
	doubted := make([]bool, len(unvouched))
	err := t.sweep(maxCalls, nil).run(ctx, len(unvouched), func(ctx context.Context, i int) error {
		receipt, err := t.Client.Receipt(ctx, unvouched[i].report, unvouched[i].version)
		if doubted[i] = err != nil || receipt.BeforeLoss; errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) {
			return nil
		}
		return fatal(err)
	})
	for i, s := range unvouched {
		if doubted[i] {
			contacts[s.key()] = contactOwing
		}
	}
	return err
}

func (t *tally) agentsWith(listed reportIndex, commits []commit, condition func(source) bool) iter.Seq[reportOn] {
	return func(yield func(reportOn) bool) {
		for s := range t.sourcesOf(listed, commits) {
			if condition(s) && !yield(s.reportOn) {
				return
			}
		}
	}
}

// watch goes on counting for the wave's time, so that a late failure stops the rollout.
// It then records which agents, of any wave, have applied the version or are held, and are not heard from again.
func (w *waves) watch(ctx context.Context) error {
	c, end := &w.counts, w.Runtime.Elapsed()+w.Watch
	c.Watching, w.watched = true, new(w.standing.last)
	defer func() { c.Watching, c.Watched = false, 0 }()
	for left := w.Watch; left > 0; left = end - w.Runtime.Elapsed() {
		c.Watched = w.Watch - left
		if err := w.countAfter(ctx, min(left, max(watchPoll, 4*w.countTook))); err != nil {
			return err
		}
	}
	c.Watched = w.Watch
	unheard := slices.Collect(w.tally.agentsWith(w.listed, w.judged(), func(s source) bool {
		watched := s.about.stake == ownCommit || s.about.isUntried() && w.rings.ofObject(s.object) < w.rings.last
		return watched && (s.said().status == Applied || s.said().status == Held)
	}))
	return w.log.add(ctx, func() (r waveRecord, err error) {
		unheard, err = w.awaitHeartbeats(ctx, unheard, end)
		r.Agents = map[nameKey]absentee{}
		for _, agent := range unheard {
			r.Agents[agent.key()] = absentee{Absence: lostInWatch}
		}
		return r, err
	})
}

// awaitHeartbeats returns those of the agents that are not heard from after some time. One that was cut off without
// a word counts as online until its heartbeat is overdue, so this waits for that heartbeat.
func (w *waves) awaitHeartbeats(ctx context.Context, agents []reportOn, after time.Duration) ([]reportOn, error) {
	for {
		unheard := agents[:0]
		patient, mayCome := w.Timeout == 0 || w.Runtime.Elapsed() < after+w.Timeout, false
		err := w.eachContact(ctx, slices.Values(agents), func(agent reportOn, c Contact) {
			if c.LastContact.IsZero() || c.heard < after {
				unheard, mayCome = append(unheard, agent), mayCome || c.Presence == Online || c.Presence == Unknown && patient
			}
		})
		if agents = unheard; err != nil || !mayCome {
			return unheard, err
		}
		if err := w.countAfter(ctx, max(watchPoll, w.countTook)); err != nil {
			return nil, err
		}
	}
}
