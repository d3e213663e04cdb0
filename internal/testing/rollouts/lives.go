package rollouts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// This file takes one rollout in waves through random lives of its appliances, its runs and its cluster.
// It knows what the change has really done to each appliance, and judges the runs and their reports by that.

// Appliance is the truth about one appliance. The model sets the first fields, and its agent calls Take.
type Appliance struct {
	// Fate is what the change does to it: Applies, Fails or IsCutOff.
	Fate         Fate
	On, Held     bool
	Cloned       bool
	everCloned   bool
	taken        bool
	takenAt      time.Duration
	lastEventAt  time.Duration
	cloneApplied bool
}

// Take notes that the appliance, or its clone, has installed the change. A clone always applies it.
func (a *Appliance) Take(now time.Duration, clone bool) {
	if clone {
		a.cloneApplied = true
	} else if !a.taken {
		a.taken, a.takenAt = true, now
	}
}

// IsDead reports whether the change has cut the appliance off for good.
func (a *Appliance) IsDead() bool { return a.taken && a.Fate == IsCutOff }

func (a *Appliance) hasApplied() bool { return a.cloneApplied || a.taken && a.Fate == Applies }

// Fleet is a cluster, with an object and an agent for each appliance.
type Fleet interface {
	Now() time.Duration
	RunFor(time.Duration)
	// Boot starts an appliance's agent, or its clone's, and returns the way to end it.
	Boot(i int, a *Appliance, clone bool) (end func())
	// Start starts a run of the rollout on some appliances, or on all if there are none, and returns the way to kill it.
	// It fills in the ID, the prefix and the contents.
	Start(spec ledgerlock.Rollout, appliances []int, ended func(ledgerlock.RolloutCounts, error)) (kill func())
	// Disturb stops, pauses or restarts a node, after it has mended the last. Mend only does that.
	Disturb()
	Mend()
	// Lose accepts the loss of all that one shard has committed since before the rollout.
	Lose()
	// RingOf returns the value of the label ring that an object had when the fleet was made. It is negative if there are no labels.
	RingOf(object string) int
	// Show returns the rollout's objects, in order.
	Show() []ledgerlock.RolloutStatus
	// Survey returns the appliances in order, as an operator sees them who remembers its earlier surveys.
	Survey() []ledgerlock.Appliance
}

// Ring is the value of the label ring that an appliance is to have, if a Fleet has labels. The first and the last are in ring 0.
func Ring(appliance int) int { return min(appliance, fleetSize-1-appliance, 2) }

// LifeCounts say how much PlayLives has checked.
type LifeCounts struct{ Runs, HeldBack, Shown, Finished int }

const (
	fleetSize = 8
	// noticeTime is enough for the nodes to miss a heartbeat, and for a count to begin and end.
	noticeTime = 20 * time.Second
)

type lives struct {
	Fleet
	t          *testing.T
	random     *rand.Rand
	spec       ledgerlock.Rollout
	appliances [fleetSize]Appliance
	// These end each appliance's agent, its clone's, and the runs.
	agents, clones [fleetSize]func()
	runs           []func()
	lost           bool
	events         []string
	counts         LifeCounts
}

// PlayLives takes so many random steps, of which one may be a loss.
func PlayLives(t *testing.T, newFleet func(appliances int) Fleet, random *rand.Rand, steps int, withLoss bool) LifeCounts {
	m := &lives{Fleet: newFleet(fleetSize), t: t, random: random}
	m.spec.Waves, m.spec.MaxFailed = []ledgerlock.RolloutWave{{Objects: 2}, {Objects: 3 + random.IntN(2)}, {Percent: 100}}, random.IntN(2)
	if m.RingOf("") >= 0 {
		m.spec.Waves = []ledgerlock.RolloutWave{{Selector: "ring=0"}, {Selector: "ring=1"}, {Percent: 100}}
	}
	for i := range m.appliances {
		m.appliances[i].Fate = []Fate{Applies, Applies, Applies, Applies, Fails, IsCutOff, IsCutOff}[random.IntN(7)]
		m.switchPower(i)
	}
	m.RunFor(time.Second)
	for range fleetSize {
		m.changeAppliance()
	}
	for step := range steps {
		m.RunFor(time.Duration(random.Int64N(int64(20*time.Second))) >> random.IntN(4))
		if withLoss && step == steps/2 {
			m.lose()
		}
		m.step()
	}
	m.finish()
	return m.counts
}

func (m *lives) note(format string, args ...any) {
	m.events = append(m.events, fmt.Sprint(m.Now().Truncate(time.Millisecond), ": ", fmt.Sprintf(format, args...)))
}

func (m *lives) fail(format string, args ...any) {
	m.note(format, args...)
	m.t.Errorf("with %v, a limit of %d and %+v:\n%s", m.spec.Waves, m.spec.MaxFailed, m.appliances, strings.Join(m.events, "\n"))
}

func (m *lives) step() {
	switch dice := m.random.IntN(16); {
	case dice < 4 || len(m.runs) == 0:
		m.startRun()
	case dice < 5:
		m.note("a run is killed")
		m.runs[m.random.IntN(len(m.runs))]()
	case dice < 6 && !m.lost:
		m.note("a node is disturbed")
		m.Disturb()
	case dice < 8:
		m.Mend()
		m.checkShown()
	default:
		m.changeAppliance()
	}
}

func (m *lives) changeAppliance() {
	i := m.random.IntN(fleetSize)
	a := &m.appliances[i]
	a.lastEventAt = m.Now()
	switch dice := m.random.IntN(8); {
	case dice < 4:
		m.switchPower(i)
	case dice < 7:
		a.Held = !a.Held
	case a.Cloned:
		a.Cloned = false
		m.clones[i]()
	default:
		a.Cloned, a.everCloned, m.clones[i] = true, true, m.Boot(i, a, true)
	}
	m.note("appliance %d is now on: %v, held: %v, cloned: %v", i, a.On, a.Held, a.Cloned)
}

func (m *lives) switchPower(i int) {
	a := &m.appliances[i]
	if a.On = !a.On; a.On {
		m.agents[i] = m.Boot(i, a, false)
	} else {
		m.agents[i]()
	}
}

func (m *lives) lose() {
	m.note("a shard is lost")
	m.Mend()
	m.Lose()
	m.lost = true
}

// wasHarmed reports whether the change had harmed an appliance long enough before some time for a count to tell.
// A clone that has outlived its original looks just like a mended appliance, so the original must be running to state its failure again.
func (a *Appliance) wasHarmed(at time.Duration) bool {
	harmed := a.taken && a.Fate != Applies && a.takenAt+noticeTime < at
	return harmed && (!a.everCloned || a.On && !a.Held && !a.IsDead() && a.lastEventAt+noticeTime < at)
}

func (m *lives) count(condition func(*Appliance) bool) (n int) {
	for i := range m.appliances {
		if condition(&m.appliances[i]) {
			n++
		}
	}
	return n
}

// tooManyHarmed reports whether the harm is surely over a run's limits. An appliance that has failed may seem silent, as when it is off.
func (m *lives) tooManyHarmed(spec ledgerlock.Rollout) bool {
	isHarmed := func(a *Appliance) bool { return !a.everCloned && a.wasHarmed(m.Now()) }
	if spec.MaxSilent == nil {
		return m.count(isHarmed) > spec.MaxFailed
	}
	cutOff := m.count(func(a *Appliance) bool { return isHarmed(a) && a.Fate == IsCutOff })
	return cutOff > *spec.MaxSilent || m.count(isHarmed) > spec.MaxFailed+*spec.MaxSilent
}

// startRun requires that a run neither commits nor succeeds if too many had been harmed when it began, or when it last waited at a gate.
func (m *lives) startRun() {
	spec, own := m.spec, [][]int{nil, nil, {0, 1, 2, 3}, {7, 6, 5, 4}}[m.random.IntN(4)]
	spec.Watch = []time.Duration{0, 2 * time.Second, 2 * noticeTime}[m.random.IntN(3)]
	number, barred := len(m.runs), false
	if number%3 == 1 {
		spec.MaxSilent = new(number / 3 % 2)
	}
	judge := func() { barred = m.tooManyHarmed(spec) }
	judge()
	spec.Progress = func(n ledgerlock.RolloutCounts) {
		if n.Waiting {
			judge()
		}
	}
	spec.Each = func(v ledgerlock.Verdict) {
		if v.Outcome == ledgerlock.Committed && !v.Earlier && barred {
			m.fail("run %d has committed to %s past too many harmed appliances", number, v.Object)
		}
		if v.Outcome == ledgerlock.Committed && m.RingOf(v.Object) > 0 && !m.appliances[0].hasApplied() && !m.appliances[fleetSize-1].hasApplied() {
			m.fail("run %d has committed to %s before any of the first ring had applied the change", number, v.Object)
		}
	}
	m.note("run %d starts on %v, and watches for %s", number, own, spec.Watch)
	m.runs = append(m.runs, m.Start(spec, own, func(n ledgerlock.RolloutCounts, err error) {
		if m.counts.Runs++; barred {
			m.counts.HeldBack++
		}
		switch succeeded := err == nil && n.Stopped == "" && n.Outcome() == ledgerlock.Committed; {
		case succeeded && barred:
			m.fail("run %d has succeeded in spite of too many harmed appliances", number)
		case n.Committed > 2*max(spec.Waves[0].Objects, 1) && m.count((*Appliance).hasApplied) == 0: // Two lists may each have had a first wave.
			m.fail("run %d has passed a wave that nobody has applied", number)
		}
	}))
}

// checkShown requires that no report is better than the truth.
func (m *lives) checkShown() {
	m.checkSurveyed()
	if m.lost || m.counts.Runs == 0 { // There may be no plan.
		return
	}
	asked := m.Now()
	for i, o := range m.Show() {
		a := &m.appliances[i]
		switch m.counts.Shown++; {
		case a.wasHarmed(asked) && !slices.Contains([]ledgerlock.RolloutState{ledgerlock.RolloutFailed, ledgerlock.RolloutSilent}, o.Report),
			o.Report == ledgerlock.RolloutApplied && !a.hasApplied(),
			o.Report == ledgerlock.RolloutFailed && a.Fate != Fails,
			o.Report == ledgerlock.RolloutOff && a.taken && a.takenAt < asked:
			m.fail("appliance %d is shown as %s", i, o.Report)
		}
	}
}

// checkSurveyed requires the same of what pages someone. A clone reports success in its original's place.
func (m *lives) checkSurveyed() {
	asked := m.Now()
	for i, seen := range m.Survey() {
		a := &m.appliances[i]
		switch {
		case seen.State == ledgerlock.ApplianceCurrent && !a.everCloned && a.wasHarmed(asked),
			seen.State == ledgerlock.RolloutFailed && a.Fate != Fails:
			m.fail("appliance %d is surveyed as %s", i, seen.State)
		}
	}
}

// finish brings every appliance back, and requires that a run which allows for the harmed ones then reaches all objects.
func (m *lives) finish() {
	m.Mend()
	for _, kill := range m.runs {
		kill()
	}
	for i := range m.appliances {
		a := &m.appliances[i]
		if a.Cloned {
			m.clones[i]()
		}
		if a.Held, a.Cloned = false, false; a.On {
			m.switchPower(i)
		}
		m.switchPower(i)
	}
	m.RunFor(noticeTime)
	if m.checkShown(); m.lost {
		return
	}
	spec := ledgerlock.Rollout{Waves: []ledgerlock.RolloutWave{{Percent: 100}}, Watch: time.Second}
	spec.MaxFailed = m.count(func(a *Appliance) bool { return a.Fate != Applies })
	m.Start(spec, nil, func(n ledgerlock.RolloutCounts, err error) {
		if m.note("the last run ends with %+v, %v", n, err); n.Committed == fleetSize {
			m.counts.Finished++
		}
	})
	if m.RunFor(2 * noticeTime); m.counts.Finished == 0 {
		m.fail("the rollout can't be finished")
	}
}
