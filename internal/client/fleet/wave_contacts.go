package fleet

import (
	"context"
	"slices"
	"time"
)

// This file asks the nodes who is in touch: before a wave's commits, after them, and once the wave has been watched.

const (
	// moveTime is how long the nodes allow an agent whose connection has ended to show up elsewhere.
	moveTime = 3 * time.Second
	// watchPoll is the least pause between two counts while a wave is watched.
	watchPoll = time.Second
)

func (w *waves) contactsOf(ctx context.Context, agents []reportOn) ([]Contact, error) {
	markers := make([]string, len(agents))
	for i, agent := range agents {
		markers[i] = agent.markerName()
	}
	return (&inquiry{Fleet: w.Fleet}).contacts(ctx, markers)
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
		if err == nil && w.entered != w.wave && slices.ContainsFunc(contacts, func(c Contact) bool { return c.leaving }) {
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
func (w *waves) absencesBefore(ctx context.Context, agents []reportOn, contacts []Contact) (map[nameKey]absence, error) {
	absenceOf := map[State]absence{Online: inTouch, Off: offBefore, Unknown: unknownBefore}
	var changed []int
	for i, agent := range agents {
		if absenceOf[contacts[i].Presence] != w.log.absenceOf(agent) {
			changed = append(changed, i)
		}
	}
	pending := make([]bool, len(changed))
	err := w.sweep(maxCalls, nil).run(ctx, len(changed), func(ctx context.Context, n int) error {
		a, err := w.Client.Lookup(ctx, agents[changed[n]].object, w.ID)
		pending[n] = err == nil && a.State == Unknown
		return fatal(err)
	})
	news := map[nameKey]absence{}
	for n, i := range changed {
		if pending[n] || contacts[i].Presence == Online {
			news[keyOfName(agents[i].markerName())] = absenceOf[contacts[i].Presence]
		}
	}
	return news, err
}

// noteReturns records which absent agents are back. From then on they owe a report, like any other.
func (w *waves) noteReturns(ctx context.Context) error {
	return w.log.add(ctx, func() (waveRecord, error) {
		absent := w.agentsWith(func(s source) bool { return s.absence != inTouch })
		contacts, err := w.contactsOf(ctx, absent)
		back := map[nameKey]absence{}
		for i, c := range contacts {
			if c.Presence == Online {
				back[keyOfName(absent[i].markerName())] = inTouch
			}
		}
		return waveRecord{Agents: back}, err
	})
}

func (w *waves) agentsWith(condition func(source) bool) (agents []reportOn) {
	for s := range w.tally.sourcesOf(w.listed, w.committed) {
		if condition(s) {
			agents = append(agents, s.reportOn)
		}
	}
	return agents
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
	unheard := w.agentsWith(func(s source) bool { return w.inWave(s.object) && w.tally.said(s).status == Applied })
	return w.log.add(ctx, func() (r waveRecord, err error) {
		unheard, err = w.awaitHeartbeats(ctx, unheard, end)
		r.Agents = map[nameKey]absence{}
		for _, agent := range unheard {
			r.Agents[keyOfName(agent.markerName())] = lostInWatch
		}
		return r, err
	})
}

// awaitHeartbeats returns those of the agents that are not heard from after some time. One that was cut off without
// a word counts as online until its heartbeat is overdue, so this waits for that heartbeat.
func (w *waves) awaitHeartbeats(ctx context.Context, agents []reportOn, after time.Duration) ([]reportOn, error) {
	for {
		contacts, err := w.contactsOf(ctx, agents)
		if err != nil {
			return nil, err
		}
		var unheard []reportOn
		patient, mayCome := w.IdleTimeout == 0 || w.Runtime.Elapsed() < after+w.IdleTimeout, false
		for i, c := range contacts {
			if c.LastContact.IsZero() || c.heard < after {
				unheard, mayCome = append(unheard, agents[i]), mayCome || c.Presence == Online || c.Presence == Unknown && patient
			}
		}
		if agents = unheard; !mayCome {
			return unheard, nil
		}
		if err := w.countAfter(ctx, max(watchPoll, w.countTook)); err != nil {
			return nil, err
		}
	}
}
