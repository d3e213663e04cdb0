package agent

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// lookAfterFile takes the first two steps, if they are needed. It is also called while a check or a hook runs, and during each wait.
func (a *agent) lookAfterFile() {
	if a.dropWithdrawn(); a.contents != nil && !a.isHeld() && !a.awaitsHead() {
		a.attempt(&a.writes, func() error { return a.failed(a.record.Version, "write", a.write()) })
	}
	if a.forgetEarlierAfterLoss(); a.doubtsGood() {
		a.attempt(&a.doubts, a.settleDoubt)
	}
}

// awaitsHead reports whether a newer version may be about to replace a trial's, which the file no longer holds.
// The edit may be a repair, so the version that needed it is not put back just before its fix.
func (a *agent) awaitsHead() bool {
	r := &a.record
	if !a.edited || !r.onTrial() {
		return false
	} else if a.head == nil {
		return time.Now().Before(a.headDue)
	}
	return len(a.newest) > 0 || a.head.Head != r.Head && !r.rejects(a.head.Version) && a.admissions.pause == 0 && a.clearings.pause == 0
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
		return fmt.Errorf("cannot write %s to %s: %w", r.name(), a.File, err)
	}
	a.hookEdits = false
	a.target.noteAccess()
	return nil
}

// place makes the file hold the record's version, durably.
func (a *agent) place() error {
	r := &a.record
	found, err := a.target.read(io.Discard)
	if err != nil || a.placed && found == r.Contents {
		return err
	}
	end, held := a.beginStep() // This follows the read, so an edit that follows a hold is never undone.
	defer end()
	if held {
		return nil
	} else if a.placed {
		a.Note("%s no longer holds %s: it was restored from a snapshot, or edited", a.File, r.name())
	}
	a.placed, a.edited, r.Replaces = false, false, found
	r.fileChanged()
	if err := a.recordAndReplace(); err != nil {
		if r.countsRuns() && found != r.Good.Contents { // The version may have filled the disk, and going back needs no room.
			r.Runs, a.hookFailure = r.Runs+1, fmt.Errorf("cannot write %s for its hook: %w", r.name(), err)
		}
		return err
	}
	if a.placed, a.rewritten = true, true; !a.hookEdits {
		a.steps.due = time.Time{}
	}
	if r.Version.Version > 0 {
		a.Installed(r.Version)
	}
	return nil
}

func (a *agent) recordAndReplace() (err error) {
	r := &a.record
	if err := a.save(); err != nil && r.onTrial() { // Good contents can't wait for room. The last record names them too.
		return err
	}
	a.step("recorded")
	before := a.target.seen
	if r.Contents.IsZero() {
		err = a.target.remove()
	} else {
		err = a.target.replace(a.contents, a.step)
	}
	if host.NoRoom(err) && !r.onTrial() && exists(a.target.copyFile(r.Contents)) {
		err = a.target.replaceWithCopy(r.Contents)
	}
	a.written = a.written || a.target.seen != before
	return err
}

// finish takes the last two steps, if they are needed and the file is in place.
func (a *agent) finish() error {
	if a.contents == nil || !a.placed || a.writes.pause > 0 {
		return nil
	}
	r := &a.record
	if !r.Done {
		isNews := a.rewritten
		err := a.runCountedHook()
		if r.awaitsLastTest() && (isNews || err == nil) { // The contents get their whole time to take effect again.
			a.lastTest = time.Now().Add(r.Within)
		}
		if errors.Is(err, errInterrupted) {
			return nil
		} else if err != nil {
			return a.failed(r.Version, "hook", err)
		}
		a.step("hooked")
		r.hookSucceeded()
	}
	if err := a.save(); err != nil {
		return fmt.Errorf("cannot record that %s is done: %w", r.name(), err)
	}
	if err := a.tidyFolder(); err != nil {
		return fmt.Errorf("cannot remove a copy of earlier contents: %w", err)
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

// failed reports the failure of a step, if there is one, and returns it.
func (a *agent) failed(v Version, step string, err error) error {
	if err != nil && !errors.Is(err, errInterrupted) {
		a.tell(failure(v, step, describe(err)))
	}
	return err
}
