// Package rollouts mixes plans, killed runs, hotfixes, aborts and reverts by three profiles at random, and judges the
// histories that result. It sees only what any reader sees, so the simulator and real processes share it.
package rollouts

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
)

// Profiles are the prefixes that the three profiles may write. The first is an admin.
var Profiles = []string{"", "site/", "site/eu/"}

var (
	prefixes = []string{"site/", "site/", "site/eu/", "site/eu/", "site/us/", "depot/"}
	objects  = []string{"depot/1", "depot/2", "site/eu/1", "site/eu/2", "site/eu/3", "site/us/1", "site/us/2"}
)

// Verb is what a command does.
type Verb string

// The verbs.
const (
	Plan   Verb = "plan"
	Run    Verb = "run"
	Abort  Verb = "abort"
	Revert Verb = "revert"
)

// Command is one run of a program.
type Command struct {
	Verb Verb
	// Profile is an index of Profiles.
	Profile int
	ID      ledgerlock.ID
	// Reverts is the rollout that a revert undoes.
	Reverts          ledgerlock.ID
	Prefix, Contents string
	// Objects narrow a run, unless there are none. It may create them.
	Objects []string
}

// Process is a command that has been started.
type Process interface {
	// Wait waits for the command to end, or for a share of the time that one usually takes, and reports whether it has succeeded.
	Wait(share float64) (succeeded bool)
	Kill()
}

// Version is one of an object's history.
type Version struct {
	ID ledgerlock.ID
	// Contents are empty in a deletion.
	Contents string
}

// World is a cluster. Its calls, apart from the commands, must get their answers.
type World interface {
	NewID() ledgerlock.ID
	Start(Command) Process
	// Commit tries to commit a version, and returns once that can no longer happen later.
	Commit(object string, v Version)
	HasPlan(ledgerlock.ID) bool
	Head(object string) ledgerlock.Version
	Read(object string, version ledgerlock.Version) Version
}

// Counts say how much a run of the model has checked.
type Counts struct{ Plans, Committed, Reverted, Hotfixes, Aborts int }

// change is a rollout, or a revert.
type change struct {
	Command // This is its usual command.
	// limit is each object's head at some time after the plan was made. The rollout may replace no later version.
	limit map[string]ledgerlock.Version
	// final is each object's head when an abort had succeeded. The change may commit no later version.
	final map[string]ledgerlock.Version
}

type model struct {
	World
	t       *testing.T
	random  *rand.Rand
	changes []*change
	running []Process
}

// Play takes so many random steps in a world, and then judges it. The function before comes before each step.
func Play(t *testing.T, w World, seed uint64, steps int, before func()) Counts {
	m := &model{World: w, t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for _, object := range objects[1:] { // The first is left for a rollout or a hotfix to create.
		m.Commit(object, Version{m.NewID(), "first of " + object})
	}
	for range steps {
		before()
		m.step()
	}
	for _, p := range m.running {
		p.Wait(1)
		p.Kill()
	}
	m.notePlans()
	return m.judge()
}

func pick[T any](m *model, from []T) T { return from[m.random.IntN(len(from))] }

func (m *model) heads() map[string]ledgerlock.Version {
	heads := map[string]ledgerlock.Version{}
	for _, object := range objects {
		heads[object] = m.Head(object)
	}
	return heads
}

func (m *model) recent() []*change { return m.changes[max(len(m.changes)-3, 0):] }

// notePlans sets the limit of each rollout whose plan has appeared.
func (m *model) notePlans() {
	for _, ch := range m.recent() {
		if ch.limit == nil && ch.Verb == Run && m.HasPlan(ch.ID) {
			ch.limit = m.heads()
		}
	}
}

func (m *model) step() {
	m.notePlans()
	dice := m.random.IntN(16)
	if len(m.changes) == 0 || dice < 3 {
		id, prefix := m.NewID(), pick(m, prefixes)
		m.changes = append(m.changes, &change{Command: Command{Verb: Run, ID: id, Prefix: prefix, Contents: "rollout " + id.String()}})
		m.start(m.changes[len(m.changes)-1], pick(m, []Verb{Plan, Run}))
		return
	}
	switch ch := pick(m, m.recent()); {
	case dice < 7:
		m.hotfix(ch)
	case dice == 7:
		if m.start(ch, Abort) && ch.final == nil {
			ch.final = m.heads()
		}
	case dice < 10:
		m.changes = append(m.changes, &change{Command: Command{Verb: Revert, ID: m.NewID(), Reverts: ch.ID, Prefix: ch.Prefix}})
		m.start(m.changes[len(m.changes)-1], Revert)
	default:
		m.start(ch, ch.Verb)
	}
}

// hotfix changes or deletes an object. Now and then it borrows a rollout's ID, as any writer of the object may.
func (m *model) hotfix(ch *change) {
	v := Version{m.NewID(), "hotfix " + m.NewID().String()}
	if m.random.IntN(5) == 0 {
		v.Contents = ""
	}
	if m.random.IntN(5) == 0 && ch.Verb == Run {
		v.ID = ch.ID
	}
	m.Commit(pick(m, objects), v)
}

// start runs a command, mostly by a profile that is fit for it, and reports whether that has succeeded.
// If not, it may have been killed, or may go on beside the next steps.
func (m *model) start(ch *change, verb Verb) bool {
	c := ch.Command
	c.Verb, c.Profile = verb, m.random.IntN(len(Profiles))
	if !strings.HasPrefix(c.Prefix, Profiles[c.Profile]) && m.random.IntN(3) > 0 {
		c.Profile = 0
	}
	if verb == Run && m.random.IntN(3) == 0 {
		c.Prefix = pick(m, prefixes)
	}
	if verb == Run && m.random.IntN(8) == 0 {
		c.Contents += ", edited"
	}
	if verb == Run && m.random.IntN(2) == 0 {
		c.Objects = slices.DeleteFunc(slices.Clone(objects), func(object string) bool { return !strings.HasPrefix(object, c.Prefix) || m.random.IntN(2) == 0 })
	}
	if m.random.IntN(5) == 0 { // A second machine starts at the same moment.
		m.running = append(m.running, m.Start(c))
	}
	p := m.Start(c)
	succeeded := p.Wait(2 * m.random.Float64())
	if m.running = append(m.running, p); m.random.IntN(2) == 0 {
		p.Kill()
	}
	for ; len(m.running) > 6; m.running = m.running[1:] {
		m.running[0].Kill()
	}
	return succeeded
}

func (m *model) judge() (n Counts) {
	byID, contentsOf := map[ledgerlock.ID]*change{}, map[*change]string{}
	for _, ch := range m.changes {
		if byID[ch.ID] = ch; ch.limit != nil {
			n.Plans++
		}
		if ch.final != nil {
			n.Aborts++
		}
	}
	for _, object := range objects {
		var history []Version
		var makers []*change // These are the changes that made the versions. A hotfix has none.
		for replaced := range m.Head(object) {
			v := m.Read(object, replaced+1)
			ch := byID[v.ID]
			if ch != nil && ch.Verb == Run && !strings.HasPrefix(v.Contents, "rollout") {
				ch = nil
			}
			history, makers = append(history, v), append(makers, ch)
			fail := func(problem string) {
				m.t.Fatalf("version %d of %s, %v, %s", replaced+1, object, v, problem)
			}
			switch {
			case ch == nil:
				n.Hotfixes++
			case ch.final != nil && replaced >= ch.final[object]:
				fail("was committed after its abort")
			case ch.Verb == Revert && (replaced < 2 || makers[replaced-1] != byID[ch.Reverts]):
				fail("is a revert's, and has replaced a version that is not its rollout's")
			case ch.Verb == Revert && v.Contents != history[replaced-2].Contents:
				fail("is a revert's, and has other contents than those before its rollout")
			case ch.Verb == Revert:
				n.Reverted++
			case ch.limit == nil && !m.HasPlan(ch.ID):
				fail("was committed without a plan")
			case ch.limit != nil && replaced > ch.limit[object]:
				fail("has replaced a version from after its plan")
			case contentsOf[ch] != "" && contentsOf[ch] != v.Contents:
				fail("has other contents than its rollout has elsewhere")
			default:
				contentsOf[ch] = v.Contents
				n.Committed++
			}
		}
	}
	return n
}
