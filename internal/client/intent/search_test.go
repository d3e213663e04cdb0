package intent

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

var (
	searchSteps = flag.Int("steps", 4, "the most steps in an order that the search tries")
	searchOpens = flag.Int("opens", 2, "the most Opens in such an order")
)

// The search plays every short order of Opens, their failures, restores, copies and moves, with a write beginning at each point.
// After each order the write goes on to its end, and two rules are checked:
//   - It does not commit after an Open of its directory, of a copy or of a stand-in, that had not ended when it began.
//   - Without a restore, it is not closed if all those Opens had ended when it began.
//
// Each further step takes about fifteen times as long. After a change to the rules, run it with -steps 5.
func TestEveryShortOrderOfWritesAndOpens(t *testing.T) {
	steps := *searchSteps
	if build, _ := debug.ReadBuildInfo(); testing.Short() || slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		steps--
	}
	for _, start := range []setting{{}, {openedBefore: true, rewrites: true}, {openedBefore: true, oneProcess: true}} {
		t.Run(fmt.Sprintf("%+v", start), func(t *testing.T) {
			world := machine.NewWorld(t, 1)
			computer := world.NewMachine("appliance")
			played, broken := 0, 0
			searcher := computer.Start(pki.Identity{}, func(p *machine.Process) {
				// Each order is a list of choices among the steps that are then possible. The shortest come first.
				for orders := [][]int{nil}; len(orders) > 0; orders = orders[1:] {
					s := newScene(start, world, p)
					for _, choice := range orders[0] {
						s.take(s.possibleSteps()[choice])
					}
					choices := len(s.possibleSteps())
					played++
					if fault := s.finish(); fault != "" {
						if broken++; broken <= 20 {
							t.Errorf("%s: %s", fault, strings.Join(s.story, "; "))
						}
					} else if len(orders[0]) < steps {
						for choice := range choices {
							orders = append(orders, append(slices.Clone(orders[0]), choice))
						}
					}
				}
			})
			must.Equal(t, world.RunUntil(1e6*time.Hour, func() bool { return !searcher.Alive() }), true)
			t.Logf("%d of %d orders break a rule", broken, played)
		})
	}
}

type setting struct {
	openedBefore bool // The directory has made an Open already. Otherwise it is new.
	oneProcess   bool // One client makes all calls at the directory's path. Otherwise each is a command.
	rewrites     bool // Each step of an Open comes while its process rewrites the log in the background.
}

// scene is an appliance with its state directory, and a model of the shard.
type scene struct {
	setting
	world    *machine.World
	searcher *machine.Process
	story    []string

	shard       shardModel
	path, aside *machine.Disk
	snapshots   []*machine.Disk // The path has held each of these.
	processes   []*machine.Process
	shared      *Directory

	opens        []*sceneOpen
	write        *sceneWrite
	disturbances int  // This counts the restores and moves.
	openedBeside bool // An unrelated directory of the same name has made an Open.
	inDoubt      bool // Something has happened that allows a needless closure.
}

// shardModel has what ledger/opens.go keeps. An Open's nonce is its token.
type shardModel struct {
	fence       proof.Writer
	byName      proof.Writer
	byDirectory map[uint64]proof.Writer
}

func (m *shardModel) open(token uint64) proof.Writer {
	m.fence = proof.Writer{Number: m.fence.Number + 1}
	m.byName = proof.Writer{Number: m.fence.Number, Nonce: token}
	m.byDirectory[token&proof.TokenDirectory] = m.byName
	return m.fence
}

// commits takes a write to its end, as op.go does. The shard had answered it with a fence, unless that is nil.
func (m *shardModel) commits(w *Write, answer *proof.Writer) bool {
	for w.Check(ctx) == nil {
		beginning, open := w.Beginning(m.fence), m.byDirectory[w.Directory()]
		if open.Compare(proof.WriterOf(beginning)) <= 0 {
			open = m.byName
		}
		if beginning == nil || open.Compare(proof.WriterOf(beginning)) <= 0 {
			return true
		}
		if w.IsStoppedBy(open, answer != nil && open.Compare(*answer) > 0) {
			break
		}
		w.Pass(open)
	}
	return false
}

// stage says how far an Open has come. Every later one than settling is an end.
type stage int

const (
	sent     stage = iota // Its request is on its way.
	fenced                // The shard has moved the fence, and the reply is on its way.
	settling              // It has its reply, and resolves the intents.
	succeeded
	failed
	killed
)

var stageNames = []string{"is sent", "takes the fence", "gets its reply", "succeeds", "fails", "is killed"}

type sceneOpen struct {
	directory *Directory
	process   *machine.Process
	wake      host.Signal
	goal      stage
	isCopy    bool
	identity  uint64 // This is that of its directory.
	token     uint64
	replaces  proof.Writer
	took      proof.Writer // This is its first fence, or zero.
	// disturbances is the scene's count at its beginning.
	disturbances int
}

func (o *sceneOpen) isRunning() bool { return o.goal <= settling }

// sceneWrite is three writes that begin together, and what was true then.
type sceneWrite struct {
	cutOff   Write // It has never heard from the shard.
	informed Write // Its process had just heard of the fence, and the shard answers it at once.
	command  Write // It asks for the fence, and the answer comes after the last step.

	identity uint64
	fence    proof.Writer
	// told is the newest fence that a directory may have had proof of.
	told proof.Writer
	// later has the Opens that had not ended. One is true if it was running in that very directory, with its record in place.
	later map[*sceneOpen]bool
}

type step struct {
	name string
	do   func()
}

func newScene(start setting, world *machine.World, searcher *machine.Process) *scene {
	s := &scene{setting: start, world: world, searcher: searcher, path: world.NewDisk("state"), aside: world.NewDisk("stand-in")}
	s.shard.byDirectory = map[uint64]proof.Writer{}
	if start.openedBefore {
		s.take(step{"at the start", func() { s.beginOpen(s.path, succeeded) }})
		s.opens, s.story = nil, nil
	} else {
		s.snapshots = []*machine.Disk{s.path.Copy()}
	}
	return s
}

// take makes a step, and lets the directories write what they have.
func (s *scene) take(next step) {
	s.story = append(s.story, next.name)
	next.do()
	host.Sleep(ctx, s.searcher, time.Second)
	now := s.path.Copy()
	if !slices.ContainsFunc(s.snapshots, func(d *machine.Disk) bool { return bytes.Equal(d.Durable(fileName), now.Durable(fileName)) }) {
		s.snapshots = append(s.snapshots, now)
	}
}

func (s *scene) possibleSteps() (steps []step) {
	add := func(do func(), format string, args ...any) {
		steps = append(steps, step{fmt.Sprintf(format, args...), do})
	}
	if s.write == nil {
		add(s.beginWrite, "a write begins")
	}
	if n := len(s.opens) + 1; n <= *searchOpens {
		for goal := sent; goal <= succeeded; goal++ {
			add(func() { s.beginOpen(s.path, goal) }, "Open %d begins and %s", n, stageNames[goal])
		}
		for i, snapshot := range s.snapshots {
			for _, goal := range []stage{fenced, succeeded} {
				add(func() { s.beginOpen(snapshot.Copy(), goal) }, "Open %d begins in a copy of snapshot %d and %s", n, i, stageNames[goal])
			}
		}
	}
	for i, o := range s.opens {
		if o.took.Number == 0 && !o.isRunning() && o.replaces == s.shard.fence {
			add(func() { o.took = s.shard.open(o.token) }, "the request of Open %d arrives", i+1)
		}
		for goal := o.goal + 1; goal <= killed && o.isRunning(); goal++ {
			if goal != killed || !s.oneProcess {
				add(func() { s.advance(o, goal) }, "Open %d %s", i+1, stageNames[goal])
			}
		}
	}
	if !s.openedBeside {
		add(func() { s.openedBeside = true; s.shard.open(host.Random()) }, "another directory opens")
	}
	if s.disturbances < 2 {
		add(s.move, "the directory is exchanged with a stand-in")
		for i, snapshot := range s.snapshots {
			add(func() { s.restore(snapshot, false) }, "the log of snapshot %d is put back", i)
			add(func() { s.restore(snapshot, true) }, "all of snapshot %d is put back", i)
		}
	}
	return steps
}

func (s *scene) move() {
	s.disturbances++
	s.inDoubt = s.inDoubt || s.write != nil || slices.ContainsFunc(s.opens, (*sceneOpen).isRunning)
	s.path.Exchange(s.aside)
}

func (s *scene) restore(snapshot *machine.Disk, whole bool) {
	s.disturbances++
	s.inDoubt = true
	if whole {
		s.path.ReplaceWith(snapshot)
		return
	}
	s.path.Delete(fileName)
	snapshot.CopyFile(fileName, s.path)
}

// heads starts a call on a disk.
func (s *scene) heads(disk *machine.Disk) (*Heads, *machine.Process) {
	d := s.shared
	if d == nil || disk != s.path {
		p := s.searcher.Machine.Start(pki.Identity{}, func(p *machine.Process) { p.NewSignal().Wait(ctx, host.Forever) })
		s.processes = append(s.processes, p)
		d = New(p, cluster, func() (host.Dir, error) { return p.Dir(disk), nil })
	}
	if s.oneProcess && disk == s.path {
		s.shared = d
	}
	must.Do(d.Refresh(ctx))
	return d.Heads(object), d.rt.(*machine.Process)
}

func (s *scene) beginOpen(disk *machine.Disk, goal stage) {
	heads, process := s.heads(disk)
	o := &sceneOpen{directory: heads.directory, process: process, wake: process.NewSignal(), goal: goal, isCopy: disk != s.path, disturbances: s.disturbances}
	o.identity = process.Dir(disk).Identity(fileName)
	s.opens, s.inDoubt = append(s.opens, o), s.inDoubt || o.isCopy
	if s.write != nil {
		s.write.later[o] = false
	}
	pass := func(at stage) error {
		for o.goal <= at {
			o.wake.Wait(ctx, host.Forever)
		}
		if o.goal == failed {
			return errors.New("timed out")
		}
		return nil
	}
	s.startRewrite(o.directory)
	process.Go(func() {
		opening := must.Get(heads.BeginOpen(ctx))
		defer opening.End()
		err := opening.TakeFence(ctx, func(token uint64) (proof.Writer, error) {
			o.token, o.replaces = token, s.shard.fence
			if err := pass(sent); err != nil {
				return proof.Writer{}, err
			}
			fence := s.shard.open(token)
			if o.took.Number == 0 {
				o.took = fence
			}
			return fence, pass(fenced)
		})
		if err == nil {
			_ = pass(settling)
		}
	})
}

// startRewrite returns once the rewrite has copied the heads, and waits for the writer.
func (s *scene) startRewrite(d *Directory) {
	if !s.rewrites {
		return
	}
	must.Do(d.Save(ctx, "another", id(1), request(1, 10)))
	d.mu.Lock()
	d.startRewrite(true)
	d.mu.Unlock()
	host.Sleep(ctx, s.searcher, linger/2)
}

func (s *scene) advance(o *sceneOpen, goal stage) {
	s.startRewrite(o.directory)
	o.goal = goal
	if goal == killed {
		o.process.Kill()
	}
	o.wake.Notify()
}

func (s *scene) beginWrite() {
	heads, process := s.heads(s.path)
	w := &sceneWrite{fence: s.shard.fence, later: map[*sceneOpen]bool{}, identity: process.Dir(s.path).Identity(fileName)}
	w.cutOff, w.informed, w.command = heads.BeginWrite(ctx, proof.Writer{}), heads.BeginWrite(ctx, w.fence), heads.BeginWrite(ctx, proof.Writer{})
	for _, o := range s.opens {
		if o.isRunning() {
			w.later[o] = !o.isCopy && o.disturbances == s.disturbances
		}
		if o.goal >= settling {
			w.told = newer(w.told, o.took)
		}
	}
	s.write = w
}

// finish ends the writes and the scene, and says which rule they have broken, if any.
func (s *scene) finish() (fault string) {
	defer func() {
		for _, p := range s.processes {
			p.Kill()
		}
	}()
	if s.write == nil {
		s.take(step{"a write begins", s.beginWrite})
	}
	w := s.write
	w.command.Know(s.shard.fence)
	for _, c := range []struct {
		name   string
		write  *Write
		told   proof.Writer
		answer *proof.Writer
	}{{"write that was cut off", &w.cutOff, w.told, nil}, {"informed write", &w.informed, w.fence, &w.fence}, {"command", &w.command, w.told, nil}} {
		commits := s.shard.commits(c.write, c.answer)
		if commits && w.mustClose(c.told) {
			return "the " + c.name + " passes an Open"
		}
		// The rule for other directories closes a write that the shard has answered before their Open.
		last := s.shard.byName
		byAnother := c.answer != nil && last.Compare(*c.answer) > 0 && last.Nonce&proof.TokenDirectory != c.write.Directory()
		if !commits && !s.inDoubt && len(w.later) == 0 && !byAnother {
			return "the " + c.name + " is closed needlessly"
		}
	}
	return ""
}

// mustClose is for a write that may have had proof of a fence when it began.
// Unless it can see that the Open is still running, nothing tells such a write from one that begins after that Open's end.
func (w *sceneWrite) mustClose(told proof.Writer) bool {
	for o, visible := range w.later {
		related := !o.isCopy || o.identity == w.identity
		if related && o.goal == succeeded && (visible || o.took.Compare(told) > 0) {
			return true
		}
	}
	return false
}
