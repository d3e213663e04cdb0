// Package agent keeps a file equal to an object's verified head, and runs a hook after each change.
//
// A new version must first pass the check, if there is one (check.go). Until it has, the agent goes on keeping the last.
// A change then takes four steps, and the agent may be killed between any two:
//
//  1. The record, in the state directory, names the new version as not done (record.go).
//  2. The file is replaced (file.go).
//  3. The hook runs (hook.go).
//  4. The record says done.
//
// So the file is never newer than the record, and no version older than the record's is ever written. The hook's
// last run is always after the file's last change, and is repeated only if step 4 was not reached.
// What became of each version is committed to the report, if there is one (reporter.go).
package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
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
	// Report is the object to commit each version's outcome to. It is empty for none.
	Report string
	// Uncompressed seals the reports as they are.
	Uncompressed bool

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
	ID       ledgerlock.ID   `json:"id"`
	Epoch    uint32          `json:"epoch"` // This was the shard's epoch when the version was committed.
}

const (
	// lookEvery is how often the file is checked for changes that the agent didn't make. It is also the first pause after a failure.
	lookEvery = time.Second
	maxPause  = 5 * time.Minute
	// The agent is idle after this many looks at the file with no new version.
	idleLooks = 3
)

type agent struct {
	Config
	cluster  string
	target   target
	claim    claim
	records  *records
	follower *follower
	reporter *reporter

	atStart   ledgerlock.Hash // This is the SHA-256 of the file as the agent found it.
	explained bool            // The file was empty, as one is that was made for its mode, or the record accounted for it.

	candidate *offer // This is a newer version that has yet to pass the check.
	checks    retry  // This paces the checks of the candidate.
	writes    retry  // This paces the writes of the record's version.
	steps     retry  // This paces the steps that follow its write.
	reported  bool   // The reporter knows that the record's version is done.

	checkRunner, hookRunner runner
	rewritten               bool // The file has been written since the hook last began.
	rerun                   bool // The hook's last run succeeded, but the file was put back during it.
	hookEdits               bool // The hook's last run left the file changed, so putting that right is no reason to hurry the next.

	keeping
	unwritten *offer  // This is the record's version, from when it passes the check until the file has it.
	before    keeping // This is what the agent goes back to if that one is withdrawn.
}

// keeping is the version that the agent keeps the file at.
type keeping struct {
	record   record // Its Version is 0 if there is no record.
	contents []byte // These are that version's contents, or nil until they are known.
	placed   bool   // The file has held those contents during this process.
}

// Run runs an agent until ctx ends, lets a hook that is running finish, and returns the cause.
// It ends sooner only for a mistake at the start, or once its patience has run out.
// It reaps every child of the process.
func Run(ctx context.Context, c Config) (err error) {
	a := &agent{Config: c, cluster: c.Profile.Credentials.CA.Cluster.String()}
	if err := errors.Join(checkSystem(), c.checkReport()); err != nil {
		return err
	}
	if a.target, err = findTarget(c.File); err != nil {
		return err
	}
	a.File = a.target.path
	if a.records, err = openRecords(c.StateDir, a.target); err != nil {
		return err
	}
	defer a.records.close()
	if err := a.claim.hold(a.File); err != nil {
		return err
	}
	defer a.claim.release()
	if err := a.resume(); err != nil {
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
	if f.recorded = f.had.Epoch; !a.explained {
		f.unexplained = a.atStart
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
	a.follower = f
	a.reporter = &reporter{Config: a.Config, follower: f, wake: make(chan struct{}, 1)}
	f.reporter = a.reporter
	following.Go(func() { end(f.run(ctx)) })
	following.Go(func() { a.reporter.run(ctx) })

	childEnded := make(chan os.Signal, 1)
	notifyOfChildren(childEnded)
	defer signal.Stop(childEnded)
	var recalled chan ledgerlock.Value // This is set once the record's version is needed, because the head fails its check.
	for looks := 0; ctx.Err() == nil; looks++ {
		if looks == idleLooks && a.Idle != nil {
			a.Idle()
		}
		a.attempt(&a.checks, a.admit)
		if last := a.record.Version; a.checks.pause > 0 && a.contents == nil && last.Version > 0 && recalled == nil {
			recalled = make(chan ledgerlock.Value, 1)
			following.Go(func() { f.recall(ctx, last, a.atStart, recalled) })
		}
		if len(recalled) > 0 {
			if value := <-recalled; a.contents == nil && value.Head() == a.record.Head {
				a.contents = value.Contents
			}
		}
		if ctx.Err() == nil {
			a.lookAfterFile()
			a.attempt(&a.steps, a.finish)
		}
		switch value, found := awaitValue(ctx, f.newest, childEnded, lookEvery); {
		case !found:
		case value.Verdict.Receipt.Deleted:
			a.candidate = nil
			a.Note("%q was deleted, in version %d: %s stays as it is until a new version is committed", a.Object, value.Head().Version, a.File)
		default:
			a.candidate, a.checks, looks = &value, retry{}, 0
		}
	}
	return context.Cause(ctx)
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
	if err := do(); err != nil {
		r.pause = min(max(2*r.pause, lookEvery), maxPause)
		r.due = time.Now().Add(r.pause)
		a.Note("%v; trying again in %s", err, r.pause)
	} else {
		*r = retry{}
	}
}

// awaitValue waits for a new version until the time-out, and reaps children meanwhile.
func awaitValue(ctx context.Context, newest <-chan offer, childEnded <-chan os.Signal, timeout time.Duration) (_ offer, found bool) {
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

// resume takes up where the last agent stopped. It needs no cluster.
func (a *agent) resume() error {
	found := bytes.NewBuffer([]byte{})
	sum, err := a.target.read(found)
	if err != nil {
		return err
	}
	a.atStart = sum
	r, err := a.records.load()
	a.explained = found.Len() == 0 || sum == r.Contents || !r.Done && sum == r.Replaces
	switch {
	case errors.Is(err, errDamaged):
		a.Note("%v; starting afresh", err)
	case err != nil:
		return err
	case r.Cluster != a.cluster || r.Object != a.Object: // The file is new to this object.
	case sum == r.Contents:
		a.record, a.contents, a.placed = r, found.Bytes(), r.Done
	default:
		if a.record = r; r.Done || sum != r.Replaces {
			a.Note("%s does not hold version %d, as this agent's record says: one of them was restored from a snapshot, or the file was edited",
				a.File, r.Version.Version)
		}
		a.record.Done = false
	}
	return nil
}

// admit makes the candidate the version to keep, if it passes the check. The record's own version has passed before.
func (a *agent) admit() error {
	if a.dropWithdrawn(); a.candidate == nil {
		return nil
	}
	candidate := a.candidate
	value, v := candidate.Value, a.versionOf(candidate.Value)
	if v.Head == a.record.Head && a.contents != nil {
		a.candidate = nil
		return nil
	}
	if v.Head != a.record.Head {
		if err := a.runCheck(value); err != nil {
			return a.failed(v, "check", fmt.Errorf("the check failed for version %d, which was not installed: %w", v.Version, err))
		}
	}
	if a.unwritten == nil {
		a.before = a.keeping
	}
	a.unwritten, a.writes, a.steps, a.rerun = candidate, retry{}, retry{}, false
	a.candidate, a.contents, a.placed, a.reported = nil, value.Contents, false, false
	a.record = record{Version: v, Cluster: a.cluster, Contents: sha256.Sum256(value.Contents)}
	return nil
}

// dropWithdrawn gives up each version that the cluster may have lost, unless the file already has it.
func (a *agent) dropWithdrawn() {
	if a.follower.hasWithdrawn(a.candidate) {
		a.candidate = nil
	}
	if a.follower.hasWithdrawn(a.unwritten) {
		a.keeping, a.before, a.unwritten, a.writes, a.steps = a.before, keeping{}, nil, retry{}, retry{}
		a.target.seen = nil // A write that failed may have come as far as the file.
	}
}

// failed reports the failure of a step, and returns it.
func (a *agent) failed(v Version, step string, err error) error {
	a.reported = a.reported && v.Head != a.record.Head
	a.reporter.tell(v, step, err)
	return err
}

func (c *Config) versionOf(value ledgerlock.Value) Version {
	r := value.Verdict.Receipt
	return Version{c.Object, c.File, r.Head(), r.Previous, value.Verdict.ID, r.Epoch}
}

// lookAfterFile takes the first two steps, if they are needed. It is also called while a check or a hook runs.
func (a *agent) lookAfterFile() {
	if a.dropWithdrawn(); a.contents != nil {
		a.attempt(&a.writes, a.write)
	}
}

func (a *agent) write() error {
	r := &a.record
	if a.target.followLinks() {
		a.Note("%s now leads to %s", a.target.named, a.target.path)
	}
	a.File, r.File = a.target.path, a.target.path
	err := a.claim.hold(a.File)
	if err == nil { // The file is read each time, since an edit in place may keep its size and its time.
		err = a.place()
	}
	if err != nil {
		return a.failed(r.Version, "write", fmt.Errorf("cannot write version %d to %s: %w", r.Version.Version, a.File, err))
	}
	a.hookEdits = false
	a.target.noteAccess()
	return nil
}

// finish takes the last two steps, if they are needed and the file is in place.
func (a *agent) finish() error {
	if a.contents == nil || !a.placed || a.writes.pause > 0 {
		return nil
	}
	r := &a.record
	if !r.Done {
		given := a.target.seen
		a.rewritten = false
		err := a.runHook(r.Version)
		// The very file that the hook was given may be there again, if it was only moved aside.
		if a.rerun = err == nil && a.rewritten && !unchanged(a.target.path, given); err != nil {
			a.hookEdits = a.target.touched()
			return a.failed(r.Version, "hook", fmt.Errorf("the hook failed for version %d: %w", r.Version.Version, err))
		} else if a.rerun || !a.placed {
			return nil
		}
		a.step("hooked")
		r.Done = true
	}
	if !a.reported {
		a.reported = true
		a.reporter.tell(r.Version, "", nil)
	}
	if a.records.touched() {
		a.Note("the agent's record in %s was restored from a snapshot, or removed: writing it again", a.StateDir)
	}
	if err := a.records.save(*r); err != nil {
		return fmt.Errorf("cannot record that version %d is done: %w", r.Version.Version, err)
	}
	a.step(fmt.Sprint("done ", r.Version.Version))
	return nil
}

// place makes the file hold the record's version, durably.
func (a *agent) place() error {
	r := &a.record
	found, err := a.target.read(io.Discard)
	if err != nil {
		return err
	}
	if a.placed {
		if found == r.Contents {
			return nil
		}
		a.Note("%s no longer holds version %d: it was restored from a snapshot, or edited", a.File, r.Version.Version)
	}
	a.placed, r.Done, r.Replaces = false, false, found
	if err := a.records.save(*r); err != nil {
		return err
	}
	a.step("recorded")
	if err := a.target.replace(a.contents, a.step); err != nil {
		return err
	}
	if a.placed, a.rewritten, a.unwritten, a.before = true, true, nil, (keeping{}); !a.hookEdits {
		a.steps.due = time.Time{}
	}
	a.Installed(r.Version)
	return nil
}

func (a *agent) step(name string) {
	if a.reached != nil {
		a.reached(name)
	}
}
