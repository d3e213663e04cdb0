// Package agent keeps a file equal to an object's verified head, and runs a hook after each change.
//
// A new version must first pass the check, if there is one (admit.go). Until it has, the agent goes on keeping the last.
// A change then takes four steps, and the agent may lose power between any two (install.go):
//
//  1. The record, in the state directory, names the new version as not done (record.go).
//  2. The file is replaced (file.go).
//  3. The hook runs (hook.go).
//  4. The record says done.
//
// So the file is given only what the record names. The hook's last run is always after the file's last change, and is
// repeated only if step 4 was not reached. A new version is on trial until it has succeeded (states.go). If it fails,
// the agent goes back to the last good one, by the same four steps (trial.go). A folder beside the file has what it needs for that (copy.go).
// No other older version is written over the file, not even after a loss (loss.go).
// What became of each version is committed to the report, if there is one (reporter.go).
package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Config says what an agent keeps.
type Config struct {
	Profile      *ledgerlock.Profile
	Object, File string
	StateDir     string
	Heartbeat    time.Duration
	// Patience is how long the agent may be unable to follow the object before it exits. It is 0 for ever.
	Patience time.Duration

	Check, Hook string        // These are shell commands. An empty one is not run.
	HookTimeout time.Duration // This limits the check too.
	HookOutput  io.Writer     // A write to this must not wait, or the hook waits too.
	// ConfirmWithin is how soon after the hook a new connection must reach the cluster, for a new version to stay. It is 0 for no such test.
	ConfirmWithin time.Duration
	// Report is the object to commit each version's outcome to. It is empty for none.
	Report string
	// Compressed has the reports compressed.
	Compressed bool

	// Installed is called each time that the file has been given a version.
	Installed func(Version)
	// Idle, unless it is nil, is called once a few seconds have passed since the start, or since the latest version came.
	Idle func()
	// Note tells the operator something. Trouble is as for ledgerlock.OnTrouble. Both may be called concurrently.
	Note    func(format string, args ...any)
	Trouble func(cause error)

	reached func(step string) // This lets tests kill the agent.
}

// Version is the version that the file is to hold.
type Version struct {
	Object string `json:"object"`
	File   string `json:"file"`
	ledgerlock.Head
	Previous ledgerlock.Hash `json:"previous"`
	ID       ledgerlock.ID   `json:"id,omitzero"`
	Epoch    uint32          `json:"epoch"` // This was the shard's epoch when the version was committed.
}

const (
	// lookEvery is how often the file is checked for changes that the agent didn't make. It is also the first pause after a failure.
	lookEvery = time.Second
	maxPause  = 5 * time.Minute
	// The agent is idle after this many looks at the file with no new version.
	idleLooks = 3
)

// agent belongs to the goroutine of Run.
type agent struct {
	Config
	target   target
	claim    claim
	records  *records
	source   source
	reporter *reporter

	checkRunner, hookRunner commands

	newest      <-chan offer
	head        *offer    // This is the newest version. It is nil if that is unknown, withdrawn, held back or a deletion.
	headDue     time.Time // A cluster that is in reach has named the head by then.
	heldBack    *offer    // This is the head again once the file no longer holds a lost version.
	cleared     *offer    // No lost version in the file stands in the way of this.
	checked     *offer    // This has passed the check.
	announced   *offer    // This has been reported as about to be tried.
	skipped     int       // So many versions in a row have been dropped after their checks.
	recalledFor *offer    // While this is the head, it is no use to fetch the record's version again.
	kept
	trial
	// connectedWith has the SHA-256 of the latest good contents with which this process has made a new connection, before it replaced them.
	connectedWith []ledgerlock.Hash

	requests   retry // This paces the taking of a request for another try.
	clearings  retry // This paces the question whether the file holds a lost version.
	admissions retry // This paces the head's checks, and the rest of its admission.
	recalls    retry // This paces the fetches of the record's version.
	returns    retry // This paces the tries of an applied version that the agent has left.
	writes     retry // This paces its writes.
	steps      retry // This paces the steps that follow its write.

	held      bool // A technician held the file when the agent last looked.
	released  bool // The reporter has been told since the start, and since the last hold, that the file is not held.
	edited    bool // The file may have been changed during a hold, or while no agent ran, and has not been written since.
	rewritten bool // The file has been written since the hook last began.
	rerun     bool // The hook's last run exited 0, but the file was changed during it.
	hookEdits bool // The hook's last run left the file changed, so putting that right is no reason to hurry the next.
}

// kept is the version that the agent keeps the file at.
type kept struct {
	record   record
	contents []byte // These are the contents of the record's version, or nil until they are known to be right for the file.
	good     []byte // These are the contents of record.copied, or nil.
	inChain  int64  // This was the count of withdrawals when the cluster last had the record's version.
	mirrored bool   // The record had a mirror beside the file at the start, so the file holds no later version.
	written  bool   // This process has given the file the contents.
	placed   bool   // The file held the contents, durably, when the agent last looked.
	hooked   bool   // The hook has run on them during this process.
}

// Run runs an agent until ctx ends, lets a hook that is running finish, and returns the cause.
// It ends sooner only for a mistake at the start, or once its patience has run out.
// It reaps every child of the process.
func Run(ctx context.Context, c Config) (err error) {
	a := &agent{Config: c, checkRunner: new(runner), hookRunner: new(runner)}
	if err := errors.Join(checkSystem(), c.checkReport()); err != nil {
		return err
	}
	if err := c.checkRights(ctx); err != nil {
		return err
	}
	if a.target, err = findTarget(c.File); err != nil {
		return err
	}
	a.File = a.target.path
	if a.records, err = openRecords(c.StateDir, &a.target); err != nil {
		return err
	}
	defer a.records.close()
	if c.ConfirmWithin > 0 && host.InMemory(a.records.path) && !host.InMemory(filepath.Dir(a.File)) {
		return fmt.Errorf("a reboot would empty the state directory %s and keep %s, so the agent could not go back from a change that cuts it off: "+
			"put --state on the file's own file system", c.StateDir, a.File)
	}
	if err := a.claim.hold(a.File); err != nil {
		return err
	}
	defer a.claim.release()
	if err := a.resume(c.Profile.Credentials.CA.Cluster.String()); err != nil {
		return err
	}
	if err := a.target.checkReplaceable(); err != nil {
		return fmt.Errorf("cannot ever replace %s: %w", a.File, err)
	}

	// Its proofs are its own. A loss that it passes must still reach an application that shares the state directory.
	f := &follower{
		Config: a.Config, proofs: a.records.proofs(),
		had: a.record.Version, base: a.contents, lacksContents: a.contents == nil, newest: make(chan offer, 1),
	}
	f.recorded = f.had.Epoch
	if a.record.wentBack() {
		f.left = a.record.Left.Head
	}
	if err := f.newClient(); err != nil {
		return err
	}
	if err := f.checkProofs(ctx); err != nil {
		return errors.Join(err, f.client.Load().Close())
	}
	var following sync.WaitGroup
	defer following.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	a.source, a.newest = f, f.newest
	a.reporter = &reporter{Config: a.Config, follower: f, wake: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
	following.Go(func() { end(f.run(ctx)) })
	following.Go(func() { a.reporter.run(ctx) })
	following.Go(func() { a.reporter.showArrears(ctx) })

	childEnded := make(chan os.Signal, 1)
	notifyOfChildren(childEnded)
	defer signal.Stop(childEnded)
	a.loop(ctx, childEnded)
	return context.Cause(ctx)
}

func (a *agent) loop(ctx context.Context, childEnded <-chan os.Signal) {
	for looks := 0; ctx.Err() == nil; looks++ {
		if looks == idleLooks && a.Idle != nil {
			a.Idle()
		}
		was, pause := a.record.State, lookEvery
		if a.advance(ctx); a.record.State != was {
			pause, looks = 0, 0
		}
		if o, found := awaitValue(ctx, a.newest, childEnded, pause); found {
			a.receive(o)
			looks = 0
		}
	}
}

func (a *agent) receive(o offer) {
	a.head, a.heldBack, a.clearings, a.admissions = &o, nil, retry{}, retry{}
	if o.deleted {
		a.head = nil
		a.Note("%q was deleted, in version %d: %s stays as it is until a new version is committed", a.Object, o.Version.Version, a.File)
	}
}

// advance takes each step that is due. Those that take time look for a hold again.
func (a *agent) advance(ctx context.Context) {
	a.isHeld()
	for _, step := range []func(){
		func() { a.attempt(&a.requests, a.takeRetry) },
		func() { a.attempt(&a.clearings, func() error { return a.clearHead(ctx) }) },
		func() { a.announceRelease(ctx) },
		func() { a.attempt(&a.admissions, func() error { return a.admit(ctx) }) },
		func() { a.attempt(&a.recalls, func() error { return a.recallKept(ctx) }) },
		func() { a.attempt(&a.returns, func() error { return a.retryApplied(ctx) }) },
		func() { a.giveUpOnHook(ctx) },
		a.lookAfterFile,
		func() { a.attempt(&a.steps, a.finish) },
		func() { a.giveUpOnHook(ctx) },
		func() { a.awaitLink(ctx) },
	} {
		if ctx.Err() != nil || a.held {
			break
		}
		step()
	}
	a.announce()
}

// retry paces the attempts at something that fails. The zero value is due at once.
type retry struct {
	due   time.Time
	pause time.Duration
}

func (a *agent) attempt(r *retry, do func() error) {
	if time.Now().Before(r.due) {
		return
	}
	switch err := do(); {
	case errors.Is(err, errInterrupted):
	case err != nil:
		r.pause = min(max(2*r.pause, lookEvery), maxPause)
		r.due = time.Now().Add(r.pause)
		if !a.record.outOfRuns() { // Otherwise giveUpOnHook says what happens next.
			a.Note("%v; trying again in %s", err, r.pause)
		}
	default:
		*r = retry{}
	}
}

// awaitValue waits for a new version until the time-out, and reaps children meanwhile.
func awaitValue(ctx context.Context, newest <-chan offer, childEnded <-chan os.Signal, timeout time.Duration) (_ offer, found bool) {
	select { // A version that is waiting comes before a time-out of 0.
	case value := <-newest:
		return value, true
	default:
	}
	for timedOut := time.After(timeout); ; {
		select {
		case value := <-newest:
			return value, true
		case <-childEnded:
			reap()
		case <-timedOut:
			return offer{}, false
		case <-ctx.Done():
			return offer{}, false
		}
	}
}

// sleep waits for d, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (c *Config) versionOf(value ledgerlock.Value) Version {
	r := value.Verdict.Receipt
	return Version{c.Object, c.File, r.Head(), r.Previous, value.Verdict.ID, r.Epoch}
}

// name is for messages.
func (v Version) name() string {
	if v.Version == 0 {
		return "the file's former contents"
	}
	return fmt.Sprint("version ", v.Version)
}

func (a *agent) step(name string) {
	if a.reached != nil {
		a.reached(name)
	}
}
