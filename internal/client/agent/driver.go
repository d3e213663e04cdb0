package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const (
	// lookEvery is how often the file is checked for changes that the agent didn't make.
	lookEvery = time.Second
	// The agent is idle after this many looks with no new version, and no change of its record.
	idleLooks = 3
)

// driver takes the machine's actions, and tells it what happens. It decides nothing. It belongs to the goroutine of Run.
type driver struct {
	Config
	state       state
	contents    map[ledgerlock.Hash][]byte // These are the ones that the state retains.
	headers     map[ledgerlock.Hash][]byte // These are keyed by their versions' hashes.
	savedHeader ledgerlock.Hash

	target                              target
	claim                               claim
	records                             *records
	checkRunner, whenRunner, hookRunner commands
	mayMount                            bool
	mountedCheck                        *exec.Cmd // This check runs in a view, and has not been stopped. It is usually nil.

	source   source
	reporter *reporter
	newest   <-chan offer
	offer    *offer // This has been taken from newest, and not passed on.
	// withdrawals and lastLoss are the source's, as the machine knows them.
	withdrawals int64
	lastLoss    uint32

	asking    sync.WaitGroup
	questions [2]inquiry
	answers   chan struct{} // This wakes the driver when an answer is ready.
	timers    [timers]time.Time
	quiet     int // This counts the looks towards idleLooks.
}

// inquiry is a question that is under way, or zero.
type inquiry struct {
	cancel func()
	answer chan reply
}

// open reads what the last agent has left. It needs no cluster.
func (d *driver) open() (*started, error) {
	// An agent that was killed may have come only as far as a rename. A directory that can't be synced fails the next write.
	for _, dir := range []string{filepath.Dir(d.File), d.target.folder()} {
		if exists(dir) {
			_ = d.target.disk.sync(host.DirAt(dir))
		}
	}
	_ = removeTree(d.target.checkFolder()) // A check that was cut short has left it, if it is there.
	found, sum, err := d.target.contents()
	if err != nil {
		return nil, err
	}
	r, mirrored, err := d.records.load()
	if errors.Is(err, errDamaged) {
		d.Note("%v; starting afresh", err)
	} else if err != nil {
		return nil, err
	}
	d.contents = d.target.findCopies()
	// Release 0.4's copy lies in the state directory, which may be from a snapshot unless the record fits the file.
	if len(found) == 0 || slices.ContainsFunc(r.Versions, func(e entry) bool { return e.Contents == sum }) {
		d.target.addCopy(d.contents, d.records.oldCopy())
	}
	if !sum.IsZero() {
		d.contents[sum] = found
	}
	if d.IsDir {
		d.target.findGoodTree(r.lastPassed(), d.contents)
	} else {
		r.forgetEnvelopes(d.contents)
	}
	d.state.record = r // The first look needs it.
	// A directory always has the step of the hook, since that ends with a look at the mounts.
	d.state.settings = settings{path: d.File, checks: d.Check != "", schedules: d.When != "", hooks: d.Hook != "" || d.IsDir, reporter: d.Report != "", within: d.ConfirmWithin}
	if d.Roots != nil {
		d.state.roots = d.Roots.Hash
	}
	d.headers = map[ledgerlock.Hash][]byte{}
	return &started{record: r, mirrored: mirrored, known: slices.Collect(maps.Keys(d.contents))}, nil
}

// loop runs until ctx ends, and lets a command that is running finish.
func (d *driver) loop(ctx context.Context, start *started, childEnded <-chan os.Signal) {
	d.answers = make(chan struct{}, 1)
	defer d.asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start.look = d.look()
	for d.handle(ctx, start); ctx.Err() == nil; d.poll(ctx) {
		if s := &d.state; s.Done && !s.mustSave && !s.keeper.untidy {
			d.step(fmt.Sprint("done ", s.wanted().Version))
		}
		d.wait(ctx, childEnded)
	}
}

// wait returns when there may be something to tell the machine, and reaps children meanwhile.
func (d *driver) wait(ctx context.Context, childEnded <-chan os.Signal) {
	wait := lookEvery
	for _, end := range d.timers {
		if !end.IsZero() {
			wait = min(wait, time.Until(end))
		}
	}
	for timedOut := time.After(wait); ; reap() {
		select {
		case <-childEnded:
			continue
		case o := <-d.newest:
			d.offer = &o
		case <-timedOut:
			d.quiet++
			if d.quiet == idleLooks && d.Idle != nil {
				d.Idle()
			}
		case <-d.answers:
		case <-ctx.Done():
		}
		return
	}
}

// poll tells the machine what has happened. It is also called while a command runs.
// A loss comes before the offers that follow it, and a look before an answer that counts only if the file is unchanged.
func (d *driver) poll(ctx context.Context) {
	select {
	case o := <-d.newest:
		d.offer = &o
	default:
	}
	if withdrawals, lastLoss := d.source.withdrawn(), d.source.lastLoss(); withdrawals != d.withdrawals || lastLoss != d.lastLoss {
		e := lossHeard{withdrawals != d.withdrawals, lastLoss}
		d.withdrawals, d.lastLoss = withdrawals, lastLoss
		d.handle(ctx, e)
	}
	if o := d.offer; o != nil {
		d.offer, d.quiet = nil, 0
		d.pass(ctx, o)
	}
	d.handle(ctx, d.look())
	for slot := range d.questions {
		select {
		case r := <-d.questions[slot].answer:
			if ctx.Err() == nil { // Otherwise the question was only cut short.
				r.found.Contents = d.remember(r.contents, r.found.Version > 0)
				d.handle(ctx, r.answered)
			}
		default:
		}
	}
	for t := range d.timers {
		if end := d.timers[t]; !end.IsZero() && !time.Now().Before(end) {
			d.timers[t] = time.Time{}
			d.handle(ctx, timerEnded(t))
		}
	}
}

func (d *driver) pass(ctx context.Context, o *offer) {
	if o.withdrawals != d.withdrawals {
		return
	}
	if o.deleted {
		d.Note("%q was deleted, in version %d: %s stays as it is until a new version is committed", d.Object, o.Version, d.File)
	}
	d.noteHeader(o)
	d.handle(ctx, offered{entry{version: o.version, Contents: d.remember(o.contents, !o.deleted)}, o.terms, o.deleted})
}

// remember keeps contents, if there are any, until the machine has forgotten them. It returns their SHA-256.
func (d *driver) remember(contents []byte, exist bool) (sum ledgerlock.Hash) {
	if exist {
		sum = sha256.Sum256(contents)
		d.contents[sum] = contents
	}
	return sum
}

// handle gives the machine an event, and then the result of each action on the appliance.
func (d *driver) handle(ctx context.Context, e event) {
	for e != nil {
		var actions []action
		d.state, actions = step(d.state, e)
		maps.DeleteFunc(d.contents, func(sum ledgerlock.Hash, _ []byte) bool { return !d.state.retains(sum) })
		e = nil
		for _, a := range actions {
			e = d.perform(ctx, a)
		}
	}
}

// perform takes an action, and returns its result if it has one.
func (d *driver) perform(ctx context.Context, a action) event {
	switch a := a.(type) {
	case note:
		d.Note("%s", a)
	case report:
		d.reporter.tell(a.standing, a.outcomes...)
	case setTimer:
		d.timers[a.timer] = time.Now().Add(a.after)
	case ask:
		d.ask(ctx, a)
	case saveRecord:
		d.quiet = 0
		d.saveHeader(a.record.wanted())
		return d.records.save(a, d.contents)
	case readFile:
		return d.readFormer()
	case writeFile:
		return d.write(ctx, a)
	case runCheck:
		return checkEnded{d.runCheck(ctx, a.entry)}
	case runWhen:
		return whenEnded{d.runCommand(ctx, d.whenRunner, command{Cmd: shell(d.When)}, Version{d.Object, d.File, a.entry.version})}
	case runHook:
		return d.runHook(ctx, a.entry)
	case tidy:
		return cleaned{d.tidy(a.copies)}
	case removeRetry:
		return cleaned{d.target.unmark(retrySuffix)}
	}
	return nil
}

func (d *driver) ask(ctx context.Context, a ask) {
	if old := d.questions[a.slot]; old.cancel != nil {
		old.cancel()
	}
	d.questions[a.slot] = inquiry{}
	if a.question.kind == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	answer, began := make(chan reply, 1), time.Now()
	d.questions[a.slot] = inquiry{cancel, answer}
	d.asking.Go(func() {
		defer cancel()
		q := a.question
		sleep(ctx, q.delay)
		// The rest of the limit counts only from here, since an appliance that was frozen meanwhile has not tried its link.
		ctx, stop := context.WithTimeout(ctx, q.limit-q.delay)
		defer stop()
		r := findOut(ctx, d.source, d.reporter, q)
		r.slot, r.took = a.slot, time.Since(began)
		answer <- r
		nudge(d.answers)
	})
}

// look reads the file each time, since an edit in place may keep its size and its time.
// It looks for a hold after that, so it never shows an edit that follows a hold without the hold.
func (d *driver) look() looked {
	t := &d.target
	moved := !t.isMarked(holdSuffix) && t.followLinks()
	if moved {
		d.Note("%s now leads to %s", t.named, t.path)
		d.File = t.path
	}
	file, err := t.read(io.Discard)
	if err != nil || d.claim.hold(t.path) != nil {
		file = unreadable
	} else if w := d.state.wanted(); isOriginal(t.path, w) {
		file = w.Contents
	}
	touched := d.records.touched()
	if touched {
		d.Note("the agent's record in %s, or beside the file, was restored from a snapshot, or removed: writing it again", d.StateDir)
	}
	return looked{file, t.heldSum(), t.isMarked(holdSuffix), t.isMarked(retrySuffix), moved || touched}
}

// readFormer fails if the first version would destroy what the agent could not put back.
func (d *driver) readFormer() fileRead {
	contents, sum, err := d.target.contents()
	read := fileRead{err: err, sum: sum}
	switch {
	case err != nil || sum.IsZero():
	case d.IsDir:
		read.directory = identifyDirectory(d.target.path)
	case !d.target.canRestore(contents):
		return fileRead{err: fmt.Errorf("the agent could not go back to what %s holds, since that is more than a version can hold: move it aside", d.File)}
	}
	d.remember(contents, !sum.IsZero())
	return read
}

func (d *driver) write(ctx context.Context, w writeFile) fileWritten {
	t, sum := &d.target, w.entry.Contents
	if w.install && (ctx.Err() != nil || d.source.withdrawn() != d.withdrawals) {
		return fileWritten{err: errInterrupted}
	}
	end, held := t.beginStep()
	defer end()
	if held {
		return fileWritten{err: errInterrupted}
	}
	was, found, err := t.contents() // The new file gets the access that this one has now.
	if err = errors.Join(t.checkUnlinked(), d.claim.hold(t.path), err); err != nil {
		return fileWritten{err: err}
	}
	d.stopCheck()
	if w.entry.Status != onTrial {
		t.dropBallast()
	}
	d.step("recorded")
	before := t.seen
	switch {
	case sum.IsZero():
		err = t.remove()
	case !t.isDir:
		err = t.replace(d.contents[sum], d.step)
	case w.entry.Status == onTrial:
		err = t.writeTrial(d.contents[sum], &d.state.record, d.step)
	default:
		err = t.writeGood(d.contents[sum], &w.entry, d.step)
	}
	switch {
	case !host.NoRoom(err) || w.entry.Status == onTrial:
	case found == sum: // An agent that has used up the copy was stopped before the hook. The start has synced its rename.
		err = nil
	default:
		err = t.replaceWithCopy(sum, err)
	}
	if err == nil && w.install && d.state.canFail() {
		makeBallast(t.ballast())
	}
	if err == nil && w.entry.Version > 0 {
		d.Installed(Version{d.Object, d.File, w.entry.version})
	}
	written := fileWritten{err: err, changed: t.seen != before}
	if t.isDir && !w.install && found != sum && !isOriginal(t.path, &w.entry) {
		written.differed = describeDrift(d.contents[sum], was)
	}
	return written
}

func (d *driver) runHook(ctx context.Context, e entry) hookEnded {
	given := d.target.seen
	var err error
	if d.Hook != "" { // An agent with no commands needs no shell.
		err = d.runCommand(ctx, d.hookRunner, command{Cmd: shell(d.Hook)}, Version{d.Object, d.File, e.version})
	}
	if err == nil && d.IsDir {
		err = d.awaitUnshown()
	}
	if err == nil {
		d.step("hooked")
	}
	return hookEnded{err, d.look(), unchanged(d.target.path, given)}
}

// awaitUnshown gives a container that the hook restarts a moment in which to let go of the former directory.
func (d *driver) awaitUnshown() error {
	const tries, pause = 15, 200 * time.Millisecond
	err := d.target.checkUnshown()
	for try := 0; err != nil && try < tries; try++ {
		time.Sleep(pause)
		err = d.target.checkUnshown()
	}
	return err
}

// tidy leaves a copy that a hold has made for as long as the hold lasts.
func (d *driver) tidy(needed []ledgerlock.Hash) error {
	t := &d.target
	if t.former != "" && !isClaimed(t.former) {
		_ = t.at(t.former).removeFolder() // That directory may be gone, or read-only by now.
	}
	t.former = ""
	end, held := t.beginStep()
	defer end()
	if held {
		return errInterrupted
	}
	if d.state.trial() == nil {
		t.dropBallast()
	}
	err := t.removeCopies(needed)
	if err == nil && t.isDir {
		err = t.tidyTrees(d.state.trial() != nil)
	}
	if err != nil {
		return fmt.Errorf("cannot remove a copy of earlier contents: %w", err)
	}
	return nil
}

func (d *driver) step(name string) {
	if d.reached != nil {
		d.reached(name)
	}
}
