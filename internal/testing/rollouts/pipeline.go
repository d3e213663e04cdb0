package rollouts

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// This file takes a pipeline through many rollouts of a repository's files, each under its own ID, with killed and overlapping runs,
// hotfixes, holds, stolen reports and reverts. Some appliances share an object. It judges every result by what the appliances really run.

// Followers has the number of appliances that follow each object of a Site. The first two objects are in the ring "canary".
var Followers = []int{1, 2, 1, 3, 1}

// Rejects reports whether appliances fail on some contents, and go back.
func Rejects(contents string) bool { return strings.Contains(contents, "bad") }

// Site is a cluster with those objects and appliances. Each object begins with the contents "first", which the pipeline has committed.
type Site interface {
	RunFor(time.Duration)
	NewID() ledgerlock.ID
	// Ship starts a run of the pipeline on a file for each object. It fills in all but the ID and the terms.
	Ship(spec ledgerlock.Rollout, files []string, ended func(ledgerlock.RolloutCounts, error)) (kill func())
	// Hotfix commits under another name than the pipeline's.
	Hotfix(object int, contents string)
	// Hold has a technician hold the appliances of an object, or switch them off, until release is called.
	Hold(object int, switchedOff bool) (release func())
	// Impersonate has a writer of the prefix take an object's reports over, and say there that every version is applied.
	// Its appliances stay in touch, and report nothing, until end is called.
	Impersonate(object int) (end func())
	Revert(rollout, id ledgerlock.ID) (ledgerlock.RolloutReport, error)
	// History returns an object's versions, and Running what its appliances run.
	History(object int) []Version
	Running(object int) string
	Show(ledgerlock.ID) ledgerlock.RolloutReport
	Survey() []ledgerlock.Appliance
}

// settleTime is enough for every appliance to take its head, and to report.
const settleTime = time.Second

type pipeline struct {
	Site
	t      *testing.T
	random *rand.Rand
	// files is the repository, and before what that had before its last change.
	files, before []string
	// changes are the rollouts and reverts so far, and reverts has the ID of each one's revert.
	changes []ledgerlock.ID
	reverts map[ledgerlock.ID]ledgerlock.ID
	// cancelled has the ID of each run that was killed, by that of the rollout which then shipped the same files.
	cancelled map[ledgerlock.ID]ledgerlock.ID
	// copied has the hotfixes that a run has had among its files.
	copied map[string]bool
	events []string
	seen   map[string]int
}

// PlayPipeline takes so many random steps, and returns how often each kind of result has come up.
func PlayPipeline(t *testing.T, site Site, random *rand.Rand, steps int) map[string]int {
	m := &pipeline{Site: site, t: t, random: random, reverts: map[ledgerlock.ID]ledgerlock.ID{}, seen: map[string]int{}, copied: map[string]bool{}}
	m.cancelled = map[ledgerlock.ID]ledgerlock.ID{}
	m.files = slices.Repeat([]string{"first"}, len(Followers))
	m.before = m.files
	for step := 0; step < steps && !t.Failed(); step++ {
		object := random.IntN(len(Followers))
		switch dice := random.IntN(12); {
		case dice < 1:
			m.note("object %d gets a hotfix", object)
			m.Hotfix(object, fmt.Sprint("hotfix ", step))
		case dice < 3 && len(m.changes) > 0:
			m.revert(m.changes[max(len(m.changes)-1-random.IntN(3), 0)])
		case dice < 4:
			m.shipAndTakeBack(step)
		case dice < 5:
			m.shipPastAFailedCanary(step)
		case dice < 6:
			m.shipPastAnImpostor(step)
		default:
			m.edit(step, object)
			m.ship()
		}
		m.RunFor(settleTime)
	}
	return m.seen
}

func (m *pipeline) note(format string, args ...any) {
	m.events = append(m.events, fmt.Sprintf(format, args...))
}

func (m *pipeline) fail(format string, args ...any) {
	m.note(format, args...)
	m.t.Errorf("with the heads %q:\n%s", m.heads(), strings.Join(m.events, "\n"))
}

func (m *pipeline) heads() (heads []string) {
	for object := range Followers {
		history := m.History(object)
		heads = append(heads, history[len(history)-1].Contents)
	}
	return heads
}

// edit changes all files, one file or none, or copies the hotfixes into their files.
func (m *pipeline) edit(step, object int) {
	contents := fmt.Sprint([]string{"good ", "good ", "bad "}[m.random.IntN(3)], step)
	next := slices.Clone(m.files)
	switch dice := m.random.IntN(8); {
	case dice < 3:
		next = slices.Repeat([]string{contents}, len(next))
	case dice < 5:
		next[object] = contents
	case dice < 7:
		for i, head := range m.heads() {
			if strings.HasPrefix(head, "hotfix") {
				next[i] = head
			}
		}
	}
	m.before, m.files = m.files, next
}

// run is one that has been started. Its counts are nil until it has ended.
type run struct {
	ledgerlock.Rollout
	counts *ledgerlock.RolloutCounts
	kill   func()
}

func (r *run) succeeded() bool {
	return r.counts.Stopped == "" && r.counts.Outcome() == ledgerlock.Committed
}

var canariesFirst = []ledgerlock.RolloutWave{{Selector: "ring=canary"}, {Percent: 100}}

// start draws the waves and the limit, unless the rollout has waves.
func (m *pipeline) start(spec ledgerlock.Rollout) *run {
	spec.ID = m.NewID()
	if spec.Waves == nil {
		spec.MaxFailed = m.random.IntN(3)
		spec.Waves = [][]ledgerlock.RolloutWave{canariesFirst, {{Objects: 1}, {Percent: 100}}}[m.random.IntN(2)]
	}
	m.note("%s ships %q in the waves %v, with a limit of %d", spec.ID, m.files, spec.Waves, spec.MaxFailed)
	for _, contents := range m.files {
		m.copied[contents] = true
	}
	r := &run{Rollout: spec}
	r.kill = m.Ship(spec, m.files, func(n ledgerlock.RolloutCounts, err error) {
		if err != nil {
			m.t.Error(err)
		}
		m.note("%s ends %s, stopped: %q", spec.ID, n.Outcome(), n.Stopped)
		r.counts = &n
	})
	return r
}

func (m *pipeline) await(r *run) {
	for waited := 0; r.counts == nil; waited++ {
		if waited > 600 {
			m.t.Fatalf("%s does not end:\n%s", r.ID, strings.Join(m.events, "\n"))
		}
		m.RunFor(settleTime / 4)
	}
	m.changes = append(m.changes, r.ID)
	m.seen[fmt.Sprint("stopped: ", r.counts.Stopped)]++
}

// failedOnFiles counts the appliances whose objects hold their files, and that reject those.
func (m *pipeline) failedOnFiles() (n int) {
	for object, head := range m.heads() {
		if head == m.files[object] && Rejects(head) {
			n += Followers[object]
		}
	}
	return n
}

// ship runs the pipeline once, and may cancel that for a run under a new ID.
func (m *pipeline) ship() {
	var cancelled *run
	if m.random.IntN(3) == 0 {
		cancelled = m.start(ledgerlock.Rollout{Watch: time.Minute})
		m.RunFor(settleTime)
		cancelled.kill()
		m.RunFor(settleTime)
	}
	heads, failed, hotfixed := m.heads(), m.failedOnFiles(), m.hotfixed()
	r := m.start(ledgerlock.Rollout{})
	m.await(r)
	switch after := m.heads(); {
	case failed > r.MaxFailed && !slices.Equal(after, heads):
		m.fail("it has committed, though %d appliances had failed on its files", failed)
	case r.succeeded() && (m.failedOnFiles() > r.MaxFailed || !slices.Equal(after, m.files)):
		m.fail("it has succeeded, with %d failed", m.failedOnFiles())
	case r.counts.Stopped == ledgerlock.StoppedFailed && m.failedOnFiles() <= r.MaxFailed:
		m.fail("it has stopped for no reason")
	}
	for object, head := range m.heads() {
		if hotfixed[object] && head != heads[object] {
			m.fail("it has replaced the hotfix of object %d", object)
		}
	}
	differing := maps.Clone(hotfixed)
	maps.DeleteFunc(differing, func(object int, _ bool) bool { return heads[object] == m.files[object] })
	if r.counts.Hotfixes != len(differing) {
		m.fail("it has found %d hotfixes among %v", r.counts.Hotfixes, differing)
	}
	m.RunFor(settleTime)
	m.checkViews(r.ID)
	if cancelled != nil && cancelled.counts == nil {
		m.cancelled[r.ID] = cancelled.ID
		if m.random.IntN(2) == 0 {
			m.revert(r.ID)
		}
	}
}

// shipPastAFailedCanary has a canary fail, and takes it out of action. Later rollouts change its file, and must not pass it.
func (m *pipeline) shipPastAFailedCanary(step int) {
	m.before, m.files = m.files, slices.Repeat([]string{fmt.Sprint("bad ", step)}, len(Followers))
	m.files[0] = fmt.Sprint("good ", step)
	first := m.start(ledgerlock.Rollout{Waves: canariesFirst, Overwrite: true})
	m.await(first)
	m.RunFor(settleTime)
	heads, switchedOff := m.heads(), m.random.IntN(2) == 0
	if heads[1] != m.files[1] {
		return
	}
	m.note("the appliances of object 1 are held, or switched off: %v", switchedOff)
	release := m.Hold(1, switchedOff)
	for again := range 1 + m.random.IntN(3) {
		m.files = slices.Clone(m.files)
		m.files[0], m.files[1] = fmt.Sprint("good ", step, ".", again), fmt.Sprint("bad ", step, ".", again)
		m.await(m.start(ledgerlock.Rollout{Waves: canariesFirst, Overwrite: true}))
		m.seen["held"]++
		if !slices.Equal(m.heads()[2:], heads[2:]) {
			m.fail("it has passed a canary that has failed")
		}
	}
	release()
}

// shipPastAnImpostor must not pass a canary whose reports another name has taken over before the plan.
func (m *pipeline) shipPastAnImpostor(step int) {
	m.before, m.files = m.files, slices.Repeat([]string{fmt.Sprint("good ", step)}, len(Followers))
	heads, canary := m.heads(), m.random.IntN(2)
	m.note("a writer reports for object %d", canary)
	end := m.Impersonate(canary)
	m.await(m.start(ledgerlock.Rollout{Waves: canariesFirst, Overwrite: true}))
	m.seen["impostor"]++
	if !slices.Equal(m.heads()[2:], heads[2:]) {
		m.fail("it has passed a canary that has said nothing")
	}
	end()
}

// hotfixed returns the objects whose heads are hotfixes, or have been brought back to one by reverts.
func (m *pipeline) hotfixed() map[int]bool {
	hotfixed := map[int]bool{}
	for object := range Followers {
		history := m.History(object)
		for slices.Contains(slices.Collect(maps.Values(m.reverts)), history[len(history)-1].ID) {
			history = history[:len(history)-2]
		}
		head := history[len(history)-1]
		if strings.HasPrefix(head.Contents, "hotfix") && !m.copied[head.Contents] {
			hotfixed[object] = true
		}
	}
	return hotfixed
}

// checkViews requires that the fleet's status, and the account of the latest rollout, count the appliances that have really failed.
func (m *pipeline) checkViews(id ledgerlock.ID) {
	surveyed, want := 0, 0
	for _, a := range m.Survey() {
		if a.State == ledgerlock.RolloutFailed {
			surveyed++
		}
	}
	for object, head := range m.heads() {
		if Rejects(head) {
			want += Followers[object]
		}
	}
	shown, report := 0, m.Show(id)
	for _, o := range slices.Concat(report.Objects, report.Unchanged) {
		shown += o.Appliances.Failed
	}
	if surveyed != want || shown != m.failedOnFiles() {
		m.fail("the survey has %d failed of %d, and the rollout %d of %d", surveyed, want, shown, m.failedOnFiles())
	}
}

// shipAndTakeBack ships the earlier files again while a run watches its first wave. Both runs must not succeed.
func (m *pipeline) shipAndTakeBack(step int) {
	m.before, m.files = m.heads(), slices.Repeat([]string{fmt.Sprint("good ", step)}, len(Followers))
	first := m.start(ledgerlock.Rollout{Watch: 10 * time.Second})
	for first.counts == nil && slices.Equal(m.heads(), m.before) { // A run that has yet to commit simply comes second.
		m.RunFor(settleTime)
	}
	m.before, m.files = m.files, m.before
	second := m.start(ledgerlock.Rollout{})
	m.await(second)
	m.await(first)
	if second.succeeded() && !slices.Equal(m.heads(), m.files) {
		m.fail("the change has gone on after it was taken back")
	}
}

// revert repeats a change's revert, if it has had one.
func (m *pipeline) revert(change ledgerlock.ID) {
	if _, repeats := m.reverts[change]; !repeats {
		m.reverts[change] = m.NewID()
		m.changes = append(m.changes, m.reverts[change])
	}
	m.note("%s reverts %s", m.reverts[change], change)
	report, err := m.Revert(change, m.reverts[change])
	undone := err == nil && len(report.Unrecovered) == 0 && !slices.ContainsFunc(report.Objects, func(o ledgerlock.RolloutStatus) bool {
		return o.MayHoldChange || o.State != ledgerlock.RolloutReverted && o.State != ledgerlock.RolloutMoved
	})
	m.seen[fmt.Sprint("undone: ", undone)]++
	m.RunFor(settleTime)
	for object, head := range m.heads() {
		history := m.History(object)
		at := slices.IndexFunc(history, func(v Version) bool { return v.ID == change })
		if undone && at > 0 && history[at].Contents != history[at-1].Contents && (head == history[at].Contents || m.Running(object) == history[at].Contents) {
			m.fail("it is undone, though object %d or its appliances have the change", object)
		}
		if cancelled, found := m.cancelled[change]; found && history[len(history)-1].ID == cancelled {
			m.seen["left by a cancelled run"]++
			if undone {
				m.fail("it is undone, though object %d has the change from the run that was cancelled", object)
			}
		}
	}
}
