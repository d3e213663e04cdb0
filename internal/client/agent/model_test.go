//go:build !race

package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// The model puts the real machine between an appliance and a cluster that are a few fields each.
// Timers may end at any moment, in any order, so whatever holds here holds at any speed.
// Each action on the disk is atomic and durable. TestAChangeEndsRightWheneverThePowerIsCut shows that of the driver's.

// kind is what some contents do to the appliance.
type kind string

const (
	fine     kind = "fine"
	invalid  kind = "invalid" // The check refuses them.
	failing  kind = "failing" // The hook fails.
	cutting  kind = "cutting" // The link is down from the hook, or the boot, on.
	lateCut  kind = "late"    // The link goes down at some moment before the last test.
	bothBad  kind = "failing and cutting"
	unfit    kind = "unfit"  // Their envelope is damaged, or is of the other kind.
	reverted kind = "revert" // This stands for the first version's contents.
)

const maxVersions = 6

// texts has all contents by their SHA-256. Each is a kind and a number.
var texts = func() map[ledgerlock.Hash]string {
	all := map[ledgerlock.Hash]string{}
	for _, k := range []kind{fine, invalid, failing, cutting, lateCut, bothBad, unfit, forged, halfSigned} {
		for n := range 100 {
			all[sumOf(k, n)] = fmt.Sprint(k, "/", n)
		}
	}
	return all
}()

func sumOf(k kind, n int) ledgerlock.Hash { return sha256.Sum256(fmt.Append(nil, k, "/", n)) }

func is(sum ledgerlock.Hash, k kind) bool { return strings.Contains(texts[sum], string(k)) }

var factorySum, editSum = sumOf(fine, 98), sumOf(fine, 99)

// faults counts what may still happen.
type faults struct{ commits, crashes, edits, holds, outages, fullDisks, losses, restores, retries, closings, newFlags int8 }

// world is a state of the search.
type world struct {
	agent   state
	stored  record
	copies  []ledgerlock.Hash
	pending action // This action on the appliance is next, unless it is nil.
	facts
}

type facts struct {
	left faults
	approvals

	isDir                       bool // Each write then says how the directory differed.
	isUp, inCommand, hasMirror  bool
	file, heldCopy              ledgerlock.Hash
	held, retry, isFull, isLate bool
	loaded                      ledgerlock.Hash // The appliance runs with these contents.
	fileReplaced                bool            // The file is not the one that the running hook was given.

	chain       [maxVersions]entry
	terms       [maxVersions]terms
	length, ids int
	epoch, told uint32
	offered     ledgerlock.Hash
	outage      bool

	// closed means that --when says not now. cleared is the version for which it last said now, until an install or a crash.
	closed  bool
	cleared ledgerlock.Hash
	// passed has the contents of the last version to be reported as applied, and the other contents before those.
	// The second is zero if the first was a revert.
	passed [2]ledgerlock.Hash
	// awaited is the index of the head at the last moment when a version was known to be waiting.
	awaited int
	// adopted means that the appliance ran the first version's contents before it had an agent.
	adopted bool
	// These have the flags with which each version's install began.
	testsLink, hadRoots [maxVersions + 1]bool

	// The checks go by the rest, and never by the agent's record. Versions are indexed by the order of their commits.
	written           version // The agent last gave the file this.
	writtenSum        ledgerlock.Hash
	drifted           bool // The agent has had to put that version back.
	hooked            bool // The hook has succeeded since the agent last wrote the file.
	proven            [maxVersions + 1]bool
	reported          [maxVersions + 1]fleet.State
	rolledBack        [maxVersions + 1]string // This is the step that a version was rejected for.
	applied           version                 // This is the last version that was reported as applied.
	keepsLost         bool
	hasEdits          bool // The search has edits.
	wasEdited         bool
	wasCutOff, forgot bool // A question has failed since the last install, and the record has been replaced by an old one.
}

func indexOf(v version) int { return int(v.Hash[0]) }

func (w *world) head() entry { return w.chain[max(w.length-1, 0)] }

func (w *world) commit(k kind) {
	w.ids++
	e := entry{version: version{Head: ledgerlock.Head{Version: ledgerlock.Version(w.length + 1), Hash: ledgerlock.Hash{byte(w.ids)}}, Epoch: w.epoch}}
	e.Previous, e.Contents = w.head().Hash, sumOf(k, w.ids)
	if k == reverted && w.length == 0 {
		e.Contents = sumOf(fine, w.ids)
	} else if k == reverted {
		e.Contents = w.chain[0].Contents
	}
	w.terms[w.length] = terms{}
	if w.policy > 0 {
		w.terms[w.length].grant = w.approve(k, &e)
	}
	w.chain[w.length] = e
	if k == unfit {
		w.terms[w.length].unfit = "it is damaged"
	}
	w.length++
}

func (w *world) inChain(head ledgerlock.Head) bool {
	return head.Version > 0 && int(head.Version) <= w.length && w.chain[head.Version-1].Head == head
}

func (w *world) hasLink() bool {
	return !w.outage && !is(w.loaded, cutting) && (!is(w.loaded, lateCut) || !w.isLate)
}

func (w *world) load(sum ledgerlock.Hash) { w.loaded, w.isLate = sum, false }

// These make the world a source, so the driver's own code answers the questions.

func (w *world) withdrawn() int64 { return 0 }
func (w *world) lastLoss() uint32 { return w.told }

func (w *world) connect(context.Context) (ledgerlock.Head, error) { return w.head().Head, nil }

func (w *world) readHead(context.Context) (ledgerlock.Head, error) { return w.head().Head, nil }

func (w *world) has(_ context.Context, head ledgerlock.Head) (bool, error) {
	return w.inChain(head), nil
}

func (w *world) fetch(_ context.Context, v ledgerlock.Version) (offer, error) {
	if int(v) > w.length {
		return offer{}, ledgerlock.ErrNotFound
	}
	if w.liesInFetches {
		return offer{version: w.chain[v-1].version, contents: []byte(texts[sumOf(forged, 0)])}, nil
	}
	return offer{version: w.chain[v-1].version, contents: []byte(texts[w.chain[v-1].Contents]), terms: w.termsOf(v)}, nil
}

// termsOf returns what this agent reads in a version's envelope.
func (w *world) termsOf(v ledgerlock.Version) terms {
	if w.agent.hasRoots() {
		return w.terms[v-1]
	}
	return terms{unfit: w.terms[v-1].unfit}
}

// violation is what a check panics with.
type violation string

func require(holds bool, rule violation) {
	if !holds {
		panic(rule)
	}
}

func (w *world) look() looked {
	return looked{file: w.file, heldCopy: w.heldCopy, held: w.held, retry: w.retry}
}

func (w *world) hasLooked() bool {
	k := &w.agent.keeper
	return !k.blind && w.look() == looked{file: k.file, heldCopy: k.heldCopy, held: k.held, retry: k.retryAsked}
}

// tell takes one step of the machine.
func (w *world) tell(e event) {
	var actions []action
	before := w.agent.wanted()
	w.agent, actions = step(w.agent, e)
	if after := w.agent.wanted(); before != nil && after != nil && before.Status == onTrial && w.agent.left() != nil {
		require(w.inChain(after.Head) || after.Version == 0 || w.told < w.epoch || w.agent.within > 0 && w.wasCutOff,
			"only an appliance that is cut off goes back to a version that it knows may be lost")
	}
	if w.agent.keeper.retryTaken {
		clear(w.rolledBack[:])
	}
	w.pending = nil
	for _, a := range actions {
		require(w.pending == nil, "an action on the appliance comes last")
		switch a := a.(type) {
		case note, setTimer, ask:
		case report:
			w.check(a)
		default:
			w.pending = a
		}
	}
	w.agent.told = report{} // So each step repeats the report, and that is checked in every state.
	for t, n := range w.agent.failures {
		w.agent.failures[t] = min(n, map[bool]int{true: maxTries, false: 1}[timer(t) == hookPause || timer(t) == writePause])
	}
	w.agent.link.slice = min(w.agent.link.slice, 1)
	shorten(&w.agent.Next)
	for i := range w.agent.Versions {
		shorten(&w.agent.Versions[i])
	}
}

// shorten bounds the counts that decide only how long a pause is.
func shorten(e *entry) {
	s := &e.Setback
	s.Pause, s.Blames, s.Excuses = min(s.Pause, 1), min(s.Blames, 1), 0
}

func (w *world) check(r report) {
	w.keepsLost = r.standing.KeepsLost
	for _, o := range r.outcomes {
		i := int(o.Hash[0])
		if o.Status == fleet.Applied {
			require(w.proven[i] || w.forgot, "a version is applied only once its hook and its last test have passed")
			require(o.Repaired == "" || w.drifted || o.Repaired == texts[editSum]+"." || o.Repaired == ".", "going back is not reported as a repair")
			require(o.Repaired != "" || !w.isDir || !w.drifted, "a repair is reported")
			require(w.hooked, "an applied version's hook has succeeded since the file was written")
			if w.writtenSum == w.passed[1] && !w.forgot {
				w.passed = [2]ledgerlock.Hash{w.writtenSum}
			} else if w.writtenSum != w.passed[0] {
				w.passed = [2]ledgerlock.Hash{w.writtenSum, w.passed[0]}
			}
			w.applied, w.rolledBack[i] = version{Head: ledgerlock.Head{Version: o.Version, Hash: o.Hash}, Epoch: o.Epoch}, ""
		}
		require(w.rolledBack[i] == "" || o.Status == fleet.Failed || o.Status == fleet.Released, "a rejected version stays failed until it passes")
		require(o.Status != fleet.Scheduled || w.written.Hash != o.Hash, "no version is scheduled once it is in the file")
		require(o.Status != fleet.Held || !w.testsLink[i] || w.proven[i] || w.forgot || w.written.Hash != o.Hash, "a hold excuses no unfinished trial")
		if o.RolledBack {
			w.rolledBack[i] = o.Step
		}
		if o.Status != fleet.Released && (o.Status != fleet.Held || w.reported[i] != fleet.Failed) {
			w.reported[i] = o.Status
		}
	}
}

// perform takes the pending action, and returns its result. That is nil for a command, which has only begun.
func (w *world) perform() event {
	var refusal error
	if w.held {
		refusal = errInterrupted
	}
	switch a := w.pending.(type) {
	case saveRecord:
		return w.save(a)
	case readFile:
		return fileRead{sum: w.file}
	case writeFile:
		if refusal != nil {
			return fileWritten{err: refusal}
		}
		return w.write(a)
	case runCheck:
		if refusal != nil {
			return checkEnded{refusal}
		}
		require(!is(a.entry.Contents, unfit), "no command sees what the agent must refuse")
		if w.agent.hasRoots() {
			w.checkApproved(a.entry, true)
		}
		w.inCommand, w.fileReplaced = true, false
	case runWhen:
		if refusal != nil {
			return whenEnded{refusal}
		}
		w.inCommand = true
	case runHook:
		if refusal != nil {
			return hookEnded{err: refusal, look: w.look(), sameFile: true}
		}
		require(w.written.Head == a.entry.Head || w.forgot, "the hook runs on the version that was written last")
		w.load(w.file)
		w.inCommand, w.fileReplaced = true, false
	case tidy:
		if refusal == nil {
			w.copies = slices.DeleteFunc(slices.Clone(w.copies), func(sum ledgerlock.Hash) bool { return !slices.Contains(a.copies, sum) })
			w.heldCopy = ledgerlock.Hash{}
		}
		return cleaned{refusal}
	case removeRetry:
		w.retry = false
		return cleaned{}
	}
	return nil
}

// save finds room on a full disk only in a mirror that is there already.
func (w *world) save(a saveRecord) recordSaved {
	if w.isFull && (!w.hasMirror || a.record.installs()) {
		return recordSaved{err: syscall.ENOSPC}
	}
	if i := indexOf(a.record.Next.version); a.record.installs() {
		w.testsLink[i], w.hadRoots[i] = w.agent.within > 0, w.agent.hasRoots()
	}
	w.stored, w.remembersSecond = a.record, w.remembersSecond || w.sawSecond
	if e := a.record.wanted(); e != nil && e.Status == good && e.isAfter(w.written) && e.Contents == w.writtenSum && w.hooked {
		w.written, w.proven[indexOf(e.version)], w.drifted = e.version, w.proven[indexOf(w.written)], false // It has passed as it is.
	}
	shorten(&w.stored.Next)
	if w.isFull {
		return recordSaved{syscall.ENOSPC, true}
	}
	for _, sum := range a.copies {
		if !slices.Contains(w.copies, sum) {
			w.copies = append(slices.Clip(w.copies), sum)
		}
	}
	w.hasMirror = w.hasMirror || a.isCurrent
	return recordSaved{durable: true}
}

func (w *world) write(a writeFile) fileWritten {
	e, i := a.entry, indexOf(a.entry.version)
	if w.isFull && !e.Contents.IsZero() && (e.Status == onTrial || w.file != e.Contents) {
		at := slices.Index(w.copies, e.Contents)
		if at < 0 || e.Status == onTrial {
			return fileWritten{err: syscall.ENOSPC}
		}
		w.copies = slices.Delete(slices.Clone(w.copies), at, at+1)
	}
	require(w.agent.retains(e.Contents) || e.Contents.IsZero(), "the driver has what it is to write")
	require(!is(e.Contents, invalid) || !w.agent.checks, "only what has passed the check is written")
	if w.agent.hasRoots() && (w.hadRoots[i] || e.Version == 0) {
		w.checkApproved(e, a.install)
	}
	if w.agent.hasRoots() || w.agent.schedules {
		runsWithIt := w.file == e.Contents && w.writtenSum == e.Contents && w.hooked && w.reported[indexOf(w.written)] == fleet.Applied
		require(!a.install || !runsWithIt || w.forgot || w.wasEdited, "a replay runs no hook")
	}
	require(!is(e.Contents, unfit), "only what has been unpacked is written")
	require(e.Status != onTrial || w.stored.Next.Head == e.Head || w.stored.wanted() != nil && w.stored.wanted().Head == e.Head && !w.stored.Done,
		"the record names a version on trial before the file gets it")
	isWithheld := w.liesInFetches && (e.Version == 0 || w.forgot) // The appliance has lost that version, and can't get it again.
	isExcused := w.forgot && (w.hasEdits && w.left.edits == 0 || w.file != w.writtenSum || e.Version == 0 || e.Contents == w.head().Contents)
	require(!w.applied.isAfter(e.version) || w.epoch > 1 || isExcused || isWithheld, "an applied version is never taken back")
	holdsLost := w.written.Version > 0 && !w.inChain(w.written.Head) && w.file == w.writtenSum
	require(!holdsLost || !w.written.isAfter(e.version) || w.agent.left() != nil && !a.install, "an older version replaces a lost one only to go back")
	if a.install {
		require(w.inChain(e.Head) || w.told < w.epoch, "no version is installed once its loss is known")
		require(w.rolledBack[i] != stepHook || w.epoch > 1, "a version whose hook has failed is tried again only on request")
		require(w.agent.within == 0 || w.reported[i] == fleet.Confirming || w.reported[i] == fleet.Failed, "a trial of the link is reported before it begins")
		require(!w.agent.schedules || w.cleared == e.Hash || slices.Contains(w.passed[:], e.Contents) || w.file == e.Contents,
			"only a revert changes the file outside its window")
		require(i >= w.awaited || !w.inChain(e.Head), "no version is installed that was replaced while it waited")
		w.wasCutOff, w.cleared, w.awaited = false, ledgerlock.Hash{}, 0
	} else if e.Head != w.written.Head && !w.forgot {
		require(e.Version == 0 || w.proven[i] || w.adopted && i == 1, "the agent goes back only to a version that has passed")
	}
	result := fileWritten{changed: true}
	if w.isDir && !a.install && w.file != e.Contents {
		result.differed = texts[w.file] + "."
	}
	w.drifted = w.isDir && !a.install && e.Head == w.written.Head && (w.drifted || w.file != e.Contents)
	w.file, w.written, w.writtenSum, w.hooked, w.fileReplaced = e.Contents, e.version, e.Contents, false, true
	return result
}

// noteWait is for the end of anything that may have taken long.
func (w *world) noteWait() {
	if w.agent.admission.candidate.Version > 0 && !w.agent.installs() && w.agent.admission.candidate.stage <= scheduling {
		w.awaited = indexOf(w.head().version)
	}
}

var errExit = errors.New("exit status 1")

// endCommand goes by the file as it is now, as a hook does that waits for its application's health.
func (w *world) endCommand() {
	w.inCommand = false
	w.noteWait()
	if checking := w.agent.admission.checking; !checking.IsZero() {
		c := w.agent.admission.candidate
		if w.isDir && w.fileReplaced { // The check of a directory is mounted over it.
			w.tell(checkEnded{errDisturbed})
			return
		}
		w.tell(checkEnded{map[bool]error{true: errExit}[c.Hash == checking && is(c.Contents, invalid)]})
		return
	}
	if timing := w.agent.admission.timing; !timing.IsZero() {
		w.cleared = map[bool]ledgerlock.Hash{false: timing}[w.closed]
		w.tell(whenEnded{map[bool]error{true: notNow}[w.closed]})
		return
	}
	e := hookEnded{look: w.look(), sameFile: !w.fileReplaced}
	if is(w.file, failing) {
		e.err = errExit
	} else if wanted := w.agent.wanted(); w.loaded == wanted.Contents {
		w.hooked = w.hooked || w.file == w.loaded
		w.proven[indexOf(w.written)] = w.proven[indexOf(w.written)] || !w.testsLink[indexOf(w.written)] && !is(w.loaded, failing)
	}
	w.tell(e)
}

// answer ends a question as the link allows. A slow answer counts only after going back.
func (w *world) answer(s slot, slow bool) {
	q := w.agent.asked[s]
	isLast := q.kind == askReach && q.stage == lastTest
	w.isLate = w.isLate || isLast && is(w.loaded, lateCut)
	var r reply
	switch {
	case q.kind == askToRelease || q.kind == askToAnnounce:
	case !w.hasLink():
		r.err, w.wasCutOff = context.DeadlineExceeded, true
	case q.kind == askReach:
		i := indexOf(w.written)
		w.proven[i] = w.proven[i] || isLast && w.hooked && w.loaded == w.agent.wanted().Contents
	default:
		r = findOut(context.Background(), w, nil, q)
		r.found.Contents = sha256.Sum256(r.contents)
	}
	r.slot = s
	if slow {
		r.took = time.Minute
	}
	w.tell(r.answered)
}

// follow passes on a loss, or else the head. It reports whether there was either.
func (w *world) follow(really bool) bool {
	switch {
	case !w.hasLink() || w.length == 0 || w.told >= w.epoch && w.offered == w.head().Hash:
		return false
	case !really:
	case w.told < w.epoch:
		w.told, w.offered = w.epoch, ledgerlock.Hash{}
		w.tell(lossHeard{true, w.epoch})
	default:
		w.offered, w.sawSecond = w.head().Hash, w.sawSecond || w.termsOf(w.head().Version).grant.Rule.Policy == 2
		w.tell(offered{entry: w.head(), terms: w.termsOf(w.head().Version)})
	}
	return true
}

func (w *world) crash(reboots bool) {
	w.agent, w.pending, w.isUp, w.inCommand, w.fileReplaced = state{settings: w.agent.settings}, nil, false, false, false
	w.offered, w.told, w.drifted, w.sawSecond = ledgerlock.Hash{}, 0, false, false
	w.cleared, w.awaited = ledgerlock.Hash{}, 0
	if reboots {
		w.load(w.file)
	}
}

func (w *world) start() {
	w.isUp, w.told = true, 1
	if e := w.stored.wanted(); e != nil {
		w.told = max(e.Epoch, 1)
	}
	if w.agent.hasRoots() && w.grants[indexOf(w.written)].Rule.Policy == 2 && w.reported[indexOf(w.written)] == fleet.Applied {
		w.remembersSecond = true
	}
	known := slices.DeleteFunc(append([]ledgerlock.Hash{w.file, w.heldCopy}, w.copies...), ledgerlock.Hash.IsZero)
	w.tell(&started{w.stored, w.hasMirror, known, w.look()})
	if e := w.agent.trial(); e != nil && e.Head == w.stored.Next.Head { // The write may not have come, as with a revert, but the trial has.
		w.written, w.hooked = e.version, false
	}
}

func (w *world) key(seed maphash.Seed) uint64 {
	var h maphash.Hash
	h.SetSeed(seed)
	a := &w.agent
	for _, r := range []*record{&a.record, &w.stored} {
		for _, e := range r.Versions {
			maphash.WriteComparable(&h, e)
		}
		maphash.WriteComparable(&h, [...]any{r.Next.Hash[0], r.Next.Setback.Verdict, len(r.Versions), r.Done, r.Runs, r.Waits, r.Epoch, r.Trust})
	}
	for _, sums := range [][]ledgerlock.Hash{a.known, w.copies} {
		var set uint64
		for _, sum := range sums {
			set ^= maphash.Comparable(seed, sum)
		}
		maphash.WriteComparable(&h, set)
	}
	maphash.WriteComparable(&h, w.facts)
	maphash.WriteComparable(&h, a.keeper)
	maphash.WriteComparable(&h, a.admission)
	maphash.WriteComparable(&h, a.asked)
	maphash.WriteComparable(&h, a.failures)
	maphash.WriteComparable(&h, [...]any{a.link, a.mirrored, a.lastLoss, a.saveFailure, a.mustSave, a.durable, a.durablyPassed[0], a.running, a.settings, fmt.Sprintf("%T", w.pending)})
	return h.Sum64()
}
