package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// lookAfterFile takes the first two steps, if they are needed. It is also called while a check or a hook runs, and during each wait.
func (a *agent) lookAfterFile() {
	if a.dropWithdrawn(); a.contents != nil && !a.isHeld() {
		a.attempt(&a.writes, a.write)
	}
	if a.doubtsGood() {
		a.attempt(&a.doubts, a.settleDoubt)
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
		return a.failed(r.Version, "write", fmt.Errorf("cannot write %s to %s: %w", r.name(), a.File, err))
	}
	a.hookEdits = false
	a.target.noteAccess()
	return nil
}

// place makes the file hold the record's version, durably.
func (a *agent) place() error {
	r := &a.record
	found, err := a.target.read(io.Discard)
	if err != nil || a.placed && (found == r.Contents || r.Version.Version == 0) { // A file that has no version is not the agent's to keep.
		return err
	}
	end, held := a.beginStep() // This follows the read, so an edit that follows a hold is never undone.
	defer end()
	if held {
		return nil
	} else if a.placed {
		a.Note("%s no longer holds %s: it was restored from a snapshot, or edited", a.File, r.name())
	}
	a.placed, r.Replaces = false, found
	r.fileChanged()
	if err := a.save(); err != nil && !r.wentBack() { // Going back can't wait for room. The last record names the good contents too.
		if r.Good != nil && found == r.Contents && found != r.Good.Contents {
			r.Runs, a.hookFailure = r.Runs+1, fmt.Errorf("cannot record the hook's run for %s: %w", r.name(), err)
		}
		return err
	}
	a.step("recorded")
	if r.Contents.IsZero() {
		err = a.target.remove()
	} else {
		err = a.target.replace(a.contents, a.step)
	}
	if host.NoRoom(err) && r.wentBack() && a.records.ownsCopy(r.entry) {
		err = a.target.replaceWith(a.records.copyFile())
	}
	if err != nil {
		return err
	}
	if a.placed, a.rewritten, a.unwritten, a.before = true, true, nil, (kept{}); !a.hookEdits {
		a.steps.due = time.Time{}
	}
	if r.Version.Version > 0 {
		a.Installed(r.Version)
	}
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
		err := a.runCountedHook()
		// The very file that the hook was given may be there again, if it was only moved aside.
		if a.rerun = err == nil && a.rewritten && !unchanged(a.target.path, given); err != nil {
			a.hookEdits = a.target.touched()
			return a.failed(r.Version, "hook", err)
		} else if a.rerun || !a.placed {
			return nil
		}
		a.step("hooked")
		r.hookSucceeded()
	}
	if err := a.save(); err != nil {
		return fmt.Errorf("cannot record that %s is done: %w", r.name(), err)
	}
	a.step(fmt.Sprint("done ", r.Version.Version))
	return nil
}

// save makes the record durable.
func (a *agent) save() error {
	if a.records.touched() {
		a.Note("the agent's record in %s was restored from a snapshot, or removed: writing it again", a.StateDir)
	}
	if a.record.copied() == nil {
		a.good = nil
	}
	return a.records.save(a.record, a.good)
}

// failed reports the failure of a step, and returns it.
func (a *agent) failed(v Version, step string, err error) error {
	if !errors.Is(err, errInterrupted) {
		a.tell(failure(v, step, describe(err)))
	}
	return err
}

// tell reports an outcome that may take the place of a success which the cluster has yet to hear of.
func (a *agent) tell(o fleet.Outcome) {
	if r := &a.record; r.Good != nil {
		o.LastApplied = r.Good.Version.Version
	} else if !r.onTrial() {
		o.LastApplied = r.Version.Version
	}
	a.reporter.tell(o)
}

// announceRelease withdraws a report of a hold before the agent takes the head, which may cut the appliance off.
// An earlier process may have made that report.
func (a *agent) announceRelease(ctx context.Context) {
	r := &a.record
	if a.released || a.head == nil || r.rejects(a.head.Version) || r.awaitsLink() {
		return
	}
	if a.isPostponed(a.head) || a.head.Head == r.Head && (r.Done || r.Runs > 0) { // It has been tried, and no wait may put off going back.
		return
	}
	a.released = true
	a.tell(outcome(a.head.Version, fleet.Released))
	_ = a.await(ctx, contactTimeout, a.reporter.flush) // A report that fails holds up no version.
}

// announce reports what the record says, so that a restart loses no outcome.
func (a *agent) announce() {
	r := &a.record
	if a.held {
		if a.tell(outcome(r.Version, fleet.Held)); a.head != nil && !r.rejects(a.head.Version) {
			a.tell(outcome(a.head.Version, fleet.Held))
		}
		return
	}
	if r.Done && a.placed && a.writes.pause == 0 && !r.onTrial() {
		a.reporter.tell(outcome(r.Version, fleet.Applied))
	}
	if r.State == rejected && (r.Done || a.hooked) {
		o := failure(r.Left.Version, r.Left.Step, r.Left.Error)
		o.RolledBack, o.BackTo = true, r.Version.Version
		a.reporter.tell(o)
	}
}
