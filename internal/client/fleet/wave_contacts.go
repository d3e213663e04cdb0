package fleet

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file asks the nodes who is in touch: before a wave's commits, after them, and once the wave has been watched.

const (
	// moveTime is how long the nodes allow an agent whose connection has ended to show up elsewhere.
	moveTime = 3 * time.Second
	// watchPoll is the least pause between two counts while a wave is watched.
	watchPoll = time.Second
)

// eachContact asks the nodes about agents, a batch at a time, and passes on the answers in order.
func (w *waves) eachContact(ctx context.Context, agents iter.Seq[reportOn], each func(reportOn, Contact)) error {
	nodes := &inquiry{Fleet: w.Fleet}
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

func (w *waves) contactsOf(ctx context.Context, agents []reportOn) ([]Contact, error) {
	contacts := make([]Contact, 0, len(agents))
	err := w.eachContact(ctx, slices.Values(agents), func(_ reportOn, c Contact) { contacts = append(contacts, c) })
	return contacts, err
}

// before returns what is to be recorded of an agent before its commit.
func (c Contact) before() absentee {
	switch c.found {
	case pb.Contact_ONLINE:
		return absentee{}
	case pb.Contact_OFF:
		return absentee{offBefore, c.stamp}
	case pb.Contact_DISCONNECTED:
		return absentee{Absence: disconnectedBefore}
	default:
		return absentee{Absence: unknownBefore}
	}
}

// showsReturn reports whether an agent has been in touch since its absence was recorded, even if the change has then cut it off.
func (c Contact) showsReturn(a absentee) bool {
	return c.Presence == Online || a.Absence.mayExcuse() && c.stamp != 0 && c.stamp != a.Stamp
}

// enter records that some objects join the wave, and which of their agents are off. It comes just before their commits.
// It stores a record even if all are online, so that no slower run can add an older finding afterwards.
func (w *waves) enter(ctx context.Context, batch []target) error {
	var objects []nameKey
	var agents []reportOn
	for _, t := range batch {
		if w.closes(t) {
			continue
		}
		objects = append(objects, keyOfName(t.Object))
		for _, r := range w.listed.on(t.Object) {
			agents = append(agents, reportOn{r.name, t.Object})
		}
	}
	return w.log.add(ctx, func() (waveRecord, error) {
		contacts, err := w.contactsOf(ctx, agents)
		// In a large fleet somebody is always leaving, so only the start of a wave waits to see where they have gone.
		if err == nil && w.entered != w.wave && slices.ContainsFunc(contacts, func(c Contact) bool { return c.found == pb.Contact_LEAVING }) {
			if err = w.pause(ctx, moveTime); err == nil {
				contacts, err = w.contactsOf(ctx, agents)
			}
		}
		if w.entered = w.wave; err != nil {
			return waveRecord{}, err
		}
		news, err := w.absencesBefore(ctx, agents, contacts)
		return waveRecord{Wave: w.wave, Objects: objects, Agents: news}, err
	})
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
func (w *waves) noteReturns(ctx context.Context) error {
	return w.log.add(ctx, func() (waveRecord, error) {
		back := map[nameKey]absentee{}
		err := w.eachContact(ctx, w.agentsWith(func(s source) bool { return s.absence != inTouch }), func(agent reportOn, c Contact) {
			if key := agent.key(); c.showsReturn(w.log.absences[key]) {
				back[key] = absentee{}
			}
		})
		return waveRecord{Agents: back}, err
	})
}

func (w *waves) agentsWith(condition func(source) bool) iter.Seq[reportOn] {
	return func(yield func(reportOn) bool) {
		for s := range w.tally.sourcesOf(w.listed, w.committed) {
			if condition(s) && !yield(s.reportOn) {
				return
			}
		}
	}
}

// watch goes on counting for the wave's time, so that a late failure stops the rollout.
// It then records which of the wave's agents have applied the version, and are not heard from again.
func (w *waves) watch(ctx context.Context) error {
	c, end := &w.counts, w.Runtime.Elapsed()+w.Watch
	c.Watching = true
	defer func() { c.Watching, c.Watched = false, 0 }()
	for left := w.Watch; left > 0; left = end - w.Runtime.Elapsed() {
		c.Watched = w.Watch - left
		if err := w.countAfter(ctx, min(left, max(watchPoll, 4*w.countTook))); err != nil {
			return err
		}
	}
	c.Watched = w.Watch
	unheard := slices.Collect(w.agentsWith(func(s source) bool { return w.inWave(s.object) && s.said().status == Applied }))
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
		patient, mayCome := w.IdleTimeout == 0 || w.Runtime.Elapsed() < after+w.IdleTimeout, false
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
