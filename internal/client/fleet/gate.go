package fleet

import (
	"slices"
	"time"
)

// The gate is the one rule by which a run in waves goes on or stops. It does no I/O. Its input covers the whole plan:
// the commits of every run, the unchanged objects, the reports on both, and the objects of which the cluster can't say whether they have committed.
// Whatever is not known counts against a limit, so no doubt lets a wave pass.

// decision is what the gate tells a run to do. The zero value lets no run go on.
type decision uint8

const (
	// stopUnjudged means that too many objects may have failed, counting those whose verdicts can't be had.
	stopUnjudged decision = iota
	stopFailed
	stopSilent
	stopUnproven
	// stopEmpty means that a ring has no commit, though the run would go on to a later one.
	stopEmpty
	// stopWithdrawn means that a later rollout has put some object's earlier contents back.
	stopWithdrawn
	awaitReports
	watchWave
	// fillWave lets the run add objects to the open wave, which lacks some.
	fillWave
	// passWave lets the run begin the next wave.
	passWave
)

// gate is what a run asks of the rollout, and what the record of the waves says.
type gate struct {
	// sizes are the numbers of the run's own objects at which its waves end. A wave also ends with its ring, whatever its size.
	sizes     []int
	maxFailed int
	// maxSilent is the limit of the silent appliances. If it is nil, they count against maxFailed.
	maxSilent *int
	// ring is that of the next object that the run would add, and planned has the rings in which the plan was to change any.
	ring    uint8
	planned ringSet
	// unchanged has the rings that a selector chose, and in which some object held its contents already.
	unchanged ringSet
	// open is the first wave that has not passed.
	open int
	// exhausted means that the run has no object left to add.
	exhausted bool
	// patient means that the run still waits for reports.
	patient bool
	// unwatched means that the last wave has yet to be watched.
	unwatched bool
}

// standing sums up a plan's objects.
type standing struct {
	// These count against the limit: the appliances that have failed or owe a report, and the objects that have no verdict that can be had.
	failed, awaited, unjudged int
	// withdrawn counts the commits that a later rollout has taken back.
	withdrawn int
	// scheduled counts the appliances that are online, and wait for their windows. No wave passes before they have reported.
	scheduled int
	// trial is the longest that any of the awaited appliances has announced.
	trial time.Duration
	// own counts the commits on the run's own objects.
	own int
	// rings has those with a commit.
	rings ringSet
	// last is the last wave that has a commit.
	last waveStanding
	// proven has the rings in which an appliance has applied an unchanged head, and untried those with an unchanged head whose wave never passed.
	proven, untried ringSet
}

// waveStanding counts the commits of one wave.
type waveStanding struct {
	number, commits, own, awaited int
	// rings has those with a commit, and proven those in which an appliance vouches for one.
	rings, proven ringSet
}

// add counts a committed object, which is in some wave and ring, and may be one of the run's own.
func (s *standing) add(status Status, wave int, ring uint8, own bool) {
	if wave > s.last.number {
		s.last = waveStanding{number: wave}
	}
	in := &s.last
	if wave < s.last.number {
		in = new(waveStanding)
	}
	s.rings, in.rings = s.rings.with(ring), in.rings.with(ring)
	if in.commits++; own {
		s.own, in.own = s.own+1, in.own+1
	}
	if status.vouches {
		in.proven = in.proven.with(ring)
	}
	in.awaited += status.awaited
	s.addAppliances(status)
}

// addUnchanged counts an object that held its contents already. It is in no wave, so it vouches only for a ring that is left out.
func (s *standing) addUnchanged(status Status, ring uint8, untried bool) {
	if status.vouches {
		s.proven = s.proven.with(ring)
	}
	if untried {
		s.untried = s.untried.with(ring)
	}
	s.addAppliances(status)
}

func (s *standing) addAppliances(status Status) {
	s.failed += status.Appliances.Failed
	s.scheduled += status.Appliances.Scheduled
	s.awaited += status.awaited
	s.trial = max(s.trial, status.trial)
}

// waitsAfter reports whether a run still waits for reports after so long with no news. A patience of 0 has no end.
// An agent on trial has nothing to say until that is over, or for twice as long if the change cuts its link at the last moment.
func (s standing) waitsAfter(silence, patience time.Duration) bool {
	return patience == 0 || silence <= patience+2*s.trial
}

func (g gate) decide(s standing) decision {
	switch unproven := s.last.number == g.open && s.last.proven&s.last.rings.first() == 0; {
	case s.withdrawn > 0:
		return stopWithdrawn
	case s.failed > g.maxFailed:
		return stopFailed
	case s.failed+s.unjudged > g.maxFailed:
		return stopUnjudged
	case s.awaited > 0 && g.patient:
		return awaitReports
	case g.maxSilent != nil && s.awaited > *g.maxSilent:
		return stopSilent
	case g.maxSilent == nil && s.failed+s.awaited > g.maxFailed: // The change may have cut the silent off.
		return stopSilent
	case g.maxSilent == nil && s.failed+s.awaited+s.unjudged > g.maxFailed:
		return stopUnjudged
	case g.leftOut(s) != 0 && s.scheduled > 0:
		return awaitReports
	case g.leftOut(s)&^s.proven != 0:
		return stopUnproven
	case g.leftOut(s)&s.untried != 0 && g.unwatched && s.last.commits == 0:
		return watchWave
	case !g.isDue(s) && g.skipsRing(s):
		return stopEmpty
	case !g.isDue(s):
		return fillWave
	case s.scheduled > 0:
		return awaitReports
	case unproven && s.last.awaited > 0:
		return stopSilent
	case unproven:
		return stopUnproven
	case g.unwatched:
		return watchWave
	case g.skipsRing(s):
		return stopEmpty
	}
	return passWave
}

// leftOut returns the rings that the run is about to pass without a commit, since they hold their contents already.
// A run that has nothing at all to commit also answers for whatever an earlier rollout has left untried.
func (g gate) leftOut(s standing) ringSet {
	switch rings := g.unchanged &^ g.planned; {
	case !g.exhausted:
		return rings.before(g.ring) &^ rings.before(s.rings.last())
	case s.last.commits == 0:
		return rings | s.untried
	}
	return 0
}

// skipsRing reports whether the run would go on past a ring in which nothing has tried the change, as when all of its objects have moved.
func (g gate) skipsRing(s standing) bool {
	return !g.exhausted && g.planned.before(g.ring)&^s.rings != 0
}

// isDue reports whether the last wave must pass before the run commits again. It need not only if the run is in the middle of it:
// the wave has some of the run's own objects, and those have not brought the run to the end of any of its waves.
// Nor does it have an object of an earlier ring than the next.
func (g gate) isDue(s standing) bool {
	if s.last.commits == 0 {
		return false
	}
	return g.exhausted || s.last.number < g.open || s.last.own == 0 || s.last.rings.before(g.ring) != 0 ||
		slices.ContainsFunc(g.sizes, func(size int) bool { return s.own-s.last.own < size && size <= s.own })
}
