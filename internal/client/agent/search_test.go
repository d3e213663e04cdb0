//go:build !race

package agent

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// The search visits every state that the model reaches within some bounds, and checks the rules in model_test.go at each step.
// From each state it then ends the faults, and requires the appliance to come to rest as isAtRest says.
// It shares nothing between goroutines, so it is not built for the race detector.
var wide = flag.Bool("wide", false, "search within wider bounds too, which takes over 20 minutes of processor time")

// bounds describe one search.
type bounds struct {
	name string
	faults
	// kinds are those of the commits. The appliance has applied so many fine versions before, or else has the factory's file, or none.
	kinds                []kind
	applied              int
	noFile               bool
	confirms             bool
	isDir                bool
	roots, liesInFetches bool
	// adopts means that the file has the first version's contents before the agent starts.
	adopts bool
	// gains has the flags that the agent lacks at first, and drops has those that it may lose. They change at a restart.
	gains, drops flags
}

type flags struct{ when, confirm, trust bool }

// aspects are the faults, the flags and the kinds of start that a search may have.
var aspects = []struct {
	name string
	add  func(*bounds)
}{
	{"a crash", func(b *bounds) { b.crashes++ }},
	{"an edit", func(b *bounds) { b.edits = 1 }},
	{"a hold", func(b *bounds) { b.holds = 1 }},
	{"an outage", func(b *bounds) { b.outages = 1 }},
	{"a full disk", func(b *bounds) { b.fullDisks = 1 }},
	{"a loss", func(b *bounds) { b.losses = 1 }},
	{"an old record", func(b *bounds) { b.restores, b.crashes = 1, max(b.crashes, 1) }},
	{"a retry", func(b *bounds) { b.retries = 1 }},
	{"a check", func(b *bounds) { b.kinds = append(b.kinds, invalid) }},
	{"a window", func(b *bounds) { b.closings, b.kinds = 1, append(b.kinds, reverted) }},
	{"a test of the link", func(b *bounds) { b.confirms, b.kinds = true, append(b.kinds, cutting) }},
	{"approvals", func(b *bounds) { b.roots, b.kinds = true, append(b.kinds, forged, final) }},
	{"a directory", func(b *bounds) { b.isDir = true }},
	{"the factory's file", func(b *bounds) { b.applied = 0 }},
	{"no file", func(b *bounds) { b.applied, b.noFile = 0, true }},
	{"an adopted file", func(b *bounds) { b.applied, b.adopts = 0, true }},
	{"a new window", func(b *bounds) { b.closings, b.gains.when = 1, true }},
	{"a new test of the link", func(b *bounds) { b.confirms, b.gains.confirm = true, true }},
	{"a dropped test of the link", func(b *bounds) { b.confirms, b.drops.confirm = true, true }},
	{"new roots", func(b *bounds) { b.roots, b.gains.trust = true, true }},
	{"dropped roots", func(b *bounds) { b.roots, b.drops.trust = true, true }},
}

func TestNoPairOfFaultsAndFlagsBreaksTheAgentsRules(t *testing.T) {
	var all []bounds
	for i, first := range aspects {
		for _, second := range aspects[i+1:] {
			b := bounds{name: first.name + " and " + second.name, faults: faults{commits: 1}, kinds: []kind{fine, failing}, applied: 2}
			first.add(&b)
			second.add(&b)
			if b.gains != (flags{}) || b.drops != (flags{}) {
				b.newFlags, b.crashes = 1, max(b.crashes, 1)
			}
			// An agent is defenceless against these while it lacks the flag.
			b.kinds = slices.DeleteFunc(b.kinds, func(k kind) bool {
				return k == cutting && (b.gains.confirm || b.drops.confirm) || k == forged && (b.gains.trust || b.drops.trust)
			})
			all = append(all, b)
		}
	}
	searchWithin(t, all)
}

func TestNoSequenceOfEventsBreaksTheAgentsRules(t *testing.T) {
	hook, link := []kind{fine, failing}, []kind{fine, cutting, lateCut, bothBad}
	searchWithin(t, []bounds{
		{name: "crashes", faults: faults{commits: 1, crashes: 4}, kinds: link, applied: 1, confirms: true},
		{name: "crashes in two changes", faults: faults{commits: 2, crashes: 1}, kinds: []kind{fine, failing, lateCut, reverted}, applied: 1, confirms: true},
		{name: "checks", faults: faults{commits: 3}, kinds: []kind{fine, invalid, failing, reverted}, applied: 1},
		{name: "outages", faults: faults{commits: 1, crashes: 1, outages: 2}, kinds: link, applied: 1, confirms: true},
		{name: "holds", faults: faults{commits: 1, crashes: 1, holds: 1, edits: 1}, kinds: hook, applied: 1},
		{name: "holds and the link", faults: faults{commits: 1, holds: 1, edits: 1}, kinds: link, applied: 1, confirms: true},
		{name: "full disks", faults: faults{commits: 1, crashes: 1, fullDisks: 1}, kinds: link, applied: 1, confirms: true},
		{name: "losses", faults: faults{commits: 2, losses: 1}, kinds: hook, applied: 2},
		{name: "losses and the link", faults: faults{commits: 1, crashes: 1, losses: 1}, kinds: link, applied: 2, confirms: true},
		{name: "old records", faults: faults{commits: 2, crashes: 1, restores: 1}, kinds: hook, applied: 2},
		{name: "old records and losses", faults: faults{commits: 1, crashes: 1, restores: 1, losses: 1}, kinds: hook, applied: 2},
		{name: "retries", faults: faults{commits: 1, crashes: 1, retries: 1}, kinds: []kind{failing, cutting}, applied: 1, confirms: true},
		{name: "the factory's file", faults: faults{commits: 1, crashes: 1, edits: 1}, kinds: link, confirms: true},
		{name: "no file", faults: faults{commits: 1, crashes: 1, outages: 1}, kinds: link, noFile: true, confirms: true},
		{name: "bundles", faults: faults{commits: 2, edits: 1}, kinds: []kind{fine, failing, invalid, unfit}, applied: 1, isDir: true},
		{name: "bundles and crashes", faults: faults{commits: 1, crashes: 2, edits: 1}, kinds: []kind{failing, unfit}, applied: 1, isDir: true},
	})
}

func TestNoLiarGetsPastTheApprovers(t *testing.T) {
	searchWithin(t, []bounds{
		{name: "forgeries", faults: faults{commits: 2, crashes: 1}, kinds: []kind{invalid, forged, halfSigned, sameAgain}, applied: 1, roots: true},
		{name: "replays", faults: faults{commits: 3}, kinds: []kind{fine, final, honestUndo, replayFirst}, applied: 2, roots: true},
		{name: "final changes with old dates", faults: faults{commits: 3}, kinds: []kind{fine, lateFinal, staleFinal, honestUndo}, applied: 2, roots: true},
		{name: "removed approvers", faults: faults{commits: 2, crashes: 1}, kinds: []kind{stolen, newPolicy}, applied: 1, roots: true},
		{name: "a final change and a loss", faults: faults{commits: 2, losses: 1}, kinds: []kind{final, failing, replayFirst}, applied: 1, roots: true},
		{name: "approvals and the link", faults: faults{commits: 2}, kinds: []kind{final, cutting, forged, honestUndo}, applied: 1, roots: true, confirms: true},
		{name: "approvals and holds", faults: faults{commits: 1, holds: 1, edits: 1}, kinds: []kind{forged, sameAgain}, applied: 1, roots: true},
		{name: "roots that come late", faults: faults{commits: 2, crashes: 1, newFlags: 1}, kinds: []kind{final, replayFirst}, applied: 1, roots: true, gains: flags{trust: true}},
		{name: "a policy before the roots", faults: faults{commits: 2, crashes: 1, newFlags: 1}, kinds: []kind{stolen, newPolicy}, applied: 1, roots: true, gains: flags{trust: true}},
		{name: "a final change and an old record", faults: faults{commits: 2, crashes: 1, restores: 1}, kinds: []kind{final, replayFirst}, applied: 1, roots: true},
		{name: "false fetches", faults: faults{commits: 1, crashes: 1, edits: 1, restores: 1}, kinds: []kind{forged, failing}, applied: 2, roots: true, liesInFetches: true},
	})
}

func TestNoChangeSkipsItsWindow(t *testing.T) {
	searchWithin(t, []bounds{
		{name: "windows", faults: faults{commits: 2, closings: 2}, kinds: []kind{fine, invalid, failing, reverted}, applied: 1},
		{name: "windows and reverts", faults: faults{commits: 2, crashes: 1, closings: 1}, kinds: []kind{fine, reverted}, applied: 2},
		{name: "windows and the link", faults: faults{commits: 1, crashes: 1, outages: 1, closings: 1}, kinds: []kind{fine, cutting}, applied: 1, confirms: true},
		{name: "windows and outages", faults: faults{commits: 2, outages: 1, closings: 1}, kinds: []kind{fine, reverted}, applied: 1},
		{name: "a window after a revert", faults: faults{commits: 2, crashes: 1, closings: 1, newFlags: 1}, kinds: []kind{honestUndo}, applied: 2, roots: true, gains: flags{when: true}},
		{name: "a policy before a first window", faults: faults{commits: 2, crashes: 1, closings: 1}, kinds: []kind{stolen, newPolicy}, roots: true},
		{name: "windows and holds", faults: faults{commits: 1, holds: 1, edits: 1, closings: 1}, kinds: []kind{fine, failing}, applied: 1},
		{name: "windows and approvals", faults: faults{commits: 2, closings: 1}, kinds: []kind{stolen, newPolicy, forged, honestUndo}, applied: 2, roots: true},
	})
}

func searchWithin(t *testing.T, all []bounds) {
	if *wide {
		for _, b := range all {
			crashes, commits := b, b
			crashes.name, commits.name = b.name+", one more crash", b.name+", one more commit"
			crashes.crashes++
			commits.commits++
			all = append(all, crashes, commits)
		}
	}
	for _, b := range all {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			s := search{bounds: b, seed: maphash.MakeSeed(), random: rand.New(rand.NewPCG(1, 1)), seen: map[uint64]bool{}, rests: map[uint64]bool{}}
			defer func() {
				if broken := recover(); broken != nil {
					t.Fatalf("it is not so that %v, after:\n%s", broken, s.trace())
				}
			}()
			s.visit(s.begin())
			t.Log(len(s.seen), "states")
		})
	}
}

type search struct {
	bounds
	seed        maphash.Seed
	random      *rand.Rand
	seen, rests map[uint64]bool
	oldRecord   record // This is from when the first version was applied.
	path        []taken
}

type move struct {
	name string
	do   func(*world)
}

type taken struct {
	name string
	to   *world
}

func (s *search) trace() string {
	var lines []string
	for _, step := range s.path {
		w := step.to
		lines = append(lines, fmt.Sprintf("%-28s the file has %q, %q is loaded, and next is %T", step.name, texts[w.file], texts[w.loaded], w.pending))
	}
	return strings.Join(lines[:min(len(lines), 100)], "\n")
}

func (s *search) take(w *world, m move) *world {
	next := *w
	s.path = append(s.path, taken{m.name, &next})
	m.do(&next)
	return &next
}

func (b *bounds) settingsWithout(f flags) settings {
	s := settings{hooks: true, reporter: true, checks: slices.Contains(b.kinds, invalid), schedules: b.closings > 0 && !f.when}
	if b.confirms && !f.confirm {
		s.within = time.Minute
	}
	if b.roots && !f.trust {
		s.roots = ledgerlock.Hash{1}
	}
	return s
}

func (s *search) begin() *world {
	w := &world{facts: facts{epoch: 1, isDir: s.isDir, hasEdits: s.edits > 0}}
	w.agent.settings = s.settingsWithout(s.gains)
	if s.roots {
		w.policy, w.liesInFetches = 1, s.liesInFetches
	}
	if s.adopts && !s.noFile {
		w.commit(fine)
		w.file, w.loaded, w.adopted = w.head().Contents, w.head().Contents, true
	} else if !s.noFile {
		w.file, w.loaded = factorySum, factorySum
	}
	w.start()
	for i := range s.applied {
		w.commit(fine)
		for len(agentsMoves(w)) > 0 {
			agentsMoves(w)[0].do(w)
		}
		if i == 0 {
			s.oldRecord = w.stored
		}
	}
	w.left = s.faults
	return w
}

// visit goes breadth first, so a trace is a shortest one.
func (s *search) visit(first *world) {
	type node struct {
		name string
		from *node
	}
	s.seen[first.key(s.seed)] = true
	type waiting struct {
		*node
		w *world
	}
	var current *node
	defer func() { // Only a failure needs the way from the first state, so that is played again.
		var names []string
		for n := current; n != nil && n.from != nil; n = n.from {
			names = append(names, n.name)
		}
		rest := s.path
		s.path = nil
		for _, name := range slices.Backward(names) {
			moves := s.moves(first)
			first = s.take(first, moves[slices.IndexFunc(moves, func(m move) bool { return m.name == name })])
		}
		s.path = append(s.path, rest...)
	}()
	for level := []waiting{{&node{}, first}}; len(level) > 0; {
		var next []waiting
		for _, at := range level {
			current = at.node
			s.settle(at.w)
			for _, m := range s.moves(at.w) {
				s.path = s.path[:0]
				w := s.take(at.w, m)
				if key := w.key(s.seed); !s.seen[key] {
					s.seen[key] = true
					next = append(next, waiting{&node{m.name, at.node}, w})
				}
			}
			s.path = s.path[:0]
		}
		level = next
	}
	current = nil
}

// settle ends the faults, but leaves the window as it is, and makes the agent's moves, in an order that favours none, until the appliance is at rest.
func (s *search) settle(w *world) {
	const maxMoves = 2000
	w = s.take(w, move{"the faults end", func(w *world) { w.held, w.isFull, w.outage, w.left = false, false, false, faults{} }})
	var keys []uint64
	for turn := 0; ; turn++ {
		key := w.key(s.seed)
		if s.rests[key] || s.isAtRest(w) {
			break
		}
		moves := agentsMoves(w)
		require(len(moves) > 0 && turn < maxMoves, "the appliance comes to rest once the faults have ended")
		keys = append(keys, key)
		w = s.take(w, moves[s.random.IntN(len(moves))])
	}
	for _, key := range keys {
		s.rests[key] = true
	}
}

// isAtRest reports whether the appliance runs with a fine version and has its link, and the report accounts for the head.
// A fine head is that version, unless the file keeps a lost one, or crashes or a full disk have used up its hook's runs.
func (s *search) isAtRest(w *world) bool {
	head := w.head()
	switch reported := w.reported[indexOf(head.version)]; {
	case w.length == 0:
		return true
	case !w.isUp || w.pending != nil || w.inCommand || !w.hasLink() || !w.hasLooked() || w.follow(false):
		return false
	case w.file == head.Contents && w.written.Head == head.Head && is(w.file, fine):
		return w.hooked && reported == fleet.Applied && len(w.copies) == 0 || w.epoch > 1 && w.hooked && reported == fleet.Applied
	case !w.file.IsZero() && !is(w.file, fine):
		// An old record, a liar, or a first version with no file before it that is known not to be lost, may leave nothing to go back to.
		hadNoFile := w.applied.Version == 0 && (s.noFile || w.left.edits < s.edits || w.epoch > 1)
		return (hadNoFile || w.forgot || w.agent.hasRoots() && (w.epoch > 1 || w.liesInFetches)) && (reported == fleet.Failed && w.written.Head == head.Head || w.keepsLost)
	case w.closed && (reported == fleet.Scheduled || w.rolledBack[indexOf(head.version)] == stepConfirm): // The file is kept meanwhile, and a revert does not wait.
		isRevert := head.Contents == w.passed[0] || head.Contents == w.passed[1] && indexOf(w.applied) <= s.applied && !w.forgot
		isKept := w.hooked && w.file == w.writtenSum || w.written.Version == 0 || w.forgot
		return isKept && !isRevert && w.file != head.Contents
	case w.keepsLost && head.Epoch < w.epoch:
		return true
	}
	mayBeRejected := w.rolledBack[indexOf(head.version)] == stepHook && (s.crashes >= maxTries || s.fullDisks > 0)
	mayBeRejected = mayBeRejected || w.agent.hasRoots() && w.mayRefuse(head.version)
	isKept := w.hooked && w.file != editSum || w.written.Version == 0 || w.forgot || w.liesInFetches
	return isKept && w.reported[indexOf(head.version)] == fleet.Failed && (!is(head.Contents, fine) || mayBeRejected)
}

// agentsMoves returns what can happen without a fault.
func agentsMoves(w *world) (moves []move) {
	add := func(can bool, name string, do func(*world)) {
		if can {
			moves = append(moves, move{name, do})
		}
	}
	if !w.isUp {
		return []move{{"start", (*world).start}}
	}
	if w.pending != nil {
		return []move{{"act", func(w *world) {
			e := w.perform()
			w.pending = nil
			if e != nil {
				w.tell(e)
			}
		}}}
	}
	hasLooked := w.hasLooked()
	add(!hasLooked, "look", func(w *world) { w.tell(w.look()) })
	add(w.follow(false), "follow", func(w *world) { w.follow(true) })
	add(w.inCommand, "end the command", (*world).endCommand)
	add(hasLooked && w.agent.asked[forOthers].kind > calledOff, "answer", func(w *world) { w.answer(forOthers, false) })
	add(hasLooked && w.agent.asked[forTrial].kind > calledOff, "end the test", func(w *world) { w.answer(forTrial, false) })
	for t, isRunning := range w.agent.running {
		add(isRunning, timerNames[t], func(w *world) { w.noteWait(); w.tell(timerEnded(t)) })
	}
	return moves
}

var timerNames = [timers]string{"end the admission's pause", "end the question's pause", "end the write's pause", "end the hook's pause",
	"end the save's pause", "end the cleaning's pause", "end the window's pause", "stop waiting for the head", "end the rejection"}

// moves adds the faults. All but crashes may also come between an action's decision and its effect, or while no agent runs.
func (s *search) moves(w *world) []move {
	moves := agentsMoves(w)
	add := func(can bool, name string, do func(*world)) {
		if can {
			moves = append(moves, move{name, do})
		}
	}
	for _, k := range s.kinds {
		add(w.left.commits > 0 && w.pending == nil, "commit "+string(k), func(w *world) { w.left.commits--; w.commit(k) })
	}
	for _, how := range []string{"kill", "power cut"} {
		add(w.left.crashes > 0 && w.isUp, how, func(w *world) { w.left.crashes--; w.crash(how != "kill") })
		add(w.left.crashes > 0 && w.pending != nil, "act, and "+how, func(w *world) { w.left.crashes--; w.perform(); w.crash(how != "kill") })
	}
	add(w.pending == nil && w.hasLooked() && w.hasLink() && w.agent.asked[forTrial].stage == returnTest, "end the test slowly", func(w *world) { w.answer(forTrial, true) })
	add(is(w.loaded, lateCut) && !w.isLate && w.pending == nil, "the link fails late", func(w *world) { w.isLate = true })
	add(w.left.edits > 0, "edit", func(w *world) {
		w.left.edits--
		w.file, w.fileReplaced, w.wasEdited = editSum, true, w.agent.hasRoots() || w.agent.schedules
		if w.held { // The technician has repaired the appliance.
			w.load(editSum)
		}
	})
	add(w.left.edits > 0 && !w.file.IsZero(), "remove the file", func(w *world) {
		w.left.edits--
		w.file, w.fileReplaced, w.wasEdited = ledgerlock.Hash{}, true, w.agent.hasRoots() || w.agent.schedules
	})
	add(w.left.holds > 0 && !w.held, "hold", func(w *world) {
		w.left.holds--
		w.held = true
		if w.heldCopy.IsZero() && !w.isFull {
			w.heldCopy = w.file
		}
	})
	add(w.held && (!w.isUp || w.agent.keeper.held), "release", func(w *world) { w.noteWait(); w.held = false })
	add(w.left.outages > 0 && !w.outage && w.pending == nil, "begin an outage", func(w *world) { w.left.outages--; w.outage = true })
	add(w.outage && w.pending == nil, "end the outage", func(w *world) { w.outage = false })
	add(w.left.fullDisks > 0 && !w.isFull && w.pending != nil, "fill the disk", func(w *world) { w.left.fullDisks--; w.isFull = true })
	add(w.isFull && w.pending != nil, "make room", func(w *world) { w.isFull = false })
	add(w.left.losses > 0 && w.length > 0 && w.pending == nil, "lose all but one version", func(w *world) {
		w.left.losses--
		w.epoch, w.length, w.awaited = w.epoch+1, 1, 0
		clear(w.chain[1:])
	})
	add(w.left.closings > 0 && !w.closed && w.pending == nil, "close the window", func(w *world) { w.left.closings--; w.closed = true })
	add(w.closed && w.pending == nil, "open the window", func(w *world) { w.closed = false })
	add(w.left.retries > 0 && w.pending == nil, "retry", func(w *world) { w.left.retries--; w.retry = true })
	add(w.left.newFlags > 0 && !w.isUp, "change the flags", func(w *world) { w.left.newFlags--; w.agent.settings = s.settingsWithout(s.drops) })
	add(w.left.restores > 0 && !w.isUp && w.hasMirror, "lose the state directory", func(w *world) { w.left.restores--; w.stored.Done = false })
	for name, old := range []record{{}, s.oldRecord} { // Release 0.6 kept a mirror only beside copies.
		add(w.left.restores > 0 && !w.isUp && len(w.copies) == 0, fmt.Sprint("restore the record of version ", name, ", with no mirror"), func(w *world) {
			w.left.restores--
			w.stored, w.hasMirror, w.forgot = old, false, true
			clear(w.rolledBack[:]) // The record has forgotten only the rejections so far.
		})
	}
	return moves
}
