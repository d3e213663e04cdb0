package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const (
	// settleTime passes after the hook before a connection counts. Go's resolver goes by the old /etc/hosts and /etc/resolv.conf
	// for so long, and many a reload takes effect just after its command has returned.
	settleTime = 5 * time.Second
	// promptReturn is how soon after going back the link must work, for one trial to be enough to blame the version.
	// A link that returns later may have come back by itself, at the end of an outage.
	promptReturn = settleTime + contactTimeout
	// maxPostponement bounds the pause before a version is tried again, after the cluster was at fault.
	maxPostponement = time.Hour
)

// trial is what only this process knows of the latest trial.
type trial struct {
	hookFailure error     // This is the failure of the hook's latest run, or nil.
	vouched     int64     // This was the count of withdrawals when the cluster last had the good version.
	doubts      retry     // This paces the questions about that.
	linked      bool      // The cluster was reached while the version's contents were unknown, so they or newer ones will come.
	hadLink     bool      // A test of the link has succeeded during this process.
	tested      time.Time // The latest test of the link ended then.
	lastTest    time.Time // The link is tested a last time then.
	nextTry     time.Time // A postponed version waits until then, by the monotonic clock.
}

// runCountedHook runs the hook. In a trial the run is on record as failed until it has succeeded.
// One that can't be recorded has failed too, since the version may have filled the disk.
func (a *agent) runCountedHook() error {
	r := &a.record
	before := r.Runs
	if r.countsRuns() {
		r.Runs++
		if err := a.save(); err != nil {
			a.hookFailure = fmt.Errorf("cannot record the hook's run for %s: %w", r.name(), err)
			return a.hookFailure
		}
	} else if r.onTrial() && a.Hook != "" { // There is nothing to go back to, but a hold must not hide a run that ends the agent.
		r.Runs = 1
		a.saveOrNote()
	}
	err := a.runHook()
	if errors.Is(err, errInterrupted) {
		r.Runs = before
		a.saveOrNote()
		return err
	}
	if a.hooked, a.hookFailure = true, nil; err != nil {
		a.hookFailure = fmt.Errorf("the hook failed for %s: %w", r.name(), err)
	} else {
		r.Runs = before
	}
	return a.hookFailure
}

// giveUpOnHook goes back once the hook has had all its runs. It first asks the cluster, but needs no answer.
func (a *agent) giveUpOnHook(ctx context.Context) {
	r := &a.record
	if !r.outOfRuns() {
		return
	}
	limit, cause := contactTimeout, a.hookFailure
	if cause == nil { // The machine may not stay up for long with this version.
		limit, cause = lookEvery, fmt.Errorf("the hook did not succeed for %s in %d runs, and the agent or its machine stopped at the last", r.name(), maxTries)
	}
	if _ = a.askAboutGood(ctx, limit); ctx.Err() != nil {
		return
	}
	if a.goBack("hook", cause) {
		r.reject()
	} else {
		r.Runs-- // The hook gets another run, and then the cluster is asked again.
		a.Note("%v; trying again, since there is nothing that is known to be good to go back to", cause)
	}
}

// awaitLink ends the states confirming and returning. It also waits if a trial has lost its file, and can't fetch it without the link.
func (a *agent) awaitLink(ctx context.Context) {
	r := &a.record
	within := cmp.Or(a.ConfirmWithin, r.Within)
	switch limit := max(within, settleTime+within/2); {
	case r.State == returning && (r.Done || a.hooked || a.contents == nil):
		a.lastTest = time.Now().Add(within)
		a.judgeReturn(ctx, limit)
	case r.State == confirming, r.State == trying && r.Within > 0 && r.Good != nil && a.contents == nil && !a.linked:
		a.lastTest = time.Now().Add(within)
		a.confirm(ctx, settleTime, limit) // An earlier process may have run the hook a moment ago.
	case r.awaitsLastTest() && (r.Done || a.hooked || a.contents == nil):
		a.retest(ctx, within, limit)
	}
}

func (a *agent) confirm(ctx context.Context, delay, limit time.Duration) {
	r := &a.record
	cutShort := r.Waits
	r.Waits++
	a.saveOrNote()
	var err error
	hurried := cutShort >= maxTries && (r.Good != nil || r.awaitsLastTest())
	if hurried { // A watchdog may keep restarting a machine that is cut off, so the link must now work at once.
		limit = min(limit, settleTime+contactTimeout)
		err = a.reach(ctx, 0, max(contactTimeout>>(2*(cutShort-maxTries)), lookEvery))
	}
	if err == nil {
		err = a.reach(ctx, delay, limit)
	}
	if a.lookAfterFile(); a.held { // The file must still be the one on trial.
		r.Waits--
		a.saveOrNote()
		return
	}
	switch {
	case errors.Is(err, errInterrupted):
	case err != nil:
		when := fmt.Sprint("within ", limit)
		if hurried {
			when = fmt.Sprintf("in %d starts of the agent", r.Waits)
		}
		err = fmt.Errorf("no new connection reached the cluster %s after %s: %w", when, r.name(), err)
		if !a.goBack("confirm", err) {
			a.Note("%v; it stays, since there is nothing to go back to", err)
		}
	case r.State != trying:
		if a.hadLink, a.tested, r.Waits = true, time.Now(), 0; r.State == confirming {
			r.linkWorks()
		} else if !a.tested.Before(a.lastTest) && (r.Done || !a.rewritten) {
			r.endTests()
		}
		a.saveOrNote()
	default:
		a.linked = true
		r.Waits--
	}
}

// judgeReturn blames the version if the link works without it.
func (a *agent) judgeReturn(ctx context.Context, limit time.Duration) {
	r := &a.record
	if !r.Done && a.hooked && a.steps.pause <= (maxTries-1)*lookEvery { // The good version's hook gets its three runs first.
		return
	}
	began, isFirst := time.Now(), r.Waits == 0 // After a hold or a restart, nothing shows when the link returned.
	r.Waits = 1
	a.saveOrNote()
	err := a.reach(ctx, 0, limit)
	switch a.hadLink = err == nil; {
	case errors.Is(err, errInterrupted):
	case err != nil && a.goBack("confirm", fmt.Errorf("no new connection reached the cluster within %s after going back to %s: %w", limit, r.name(), err)):
	case err == nil && (time.Since(began) <= promptReturn && isFirst || r.Left.Late):
		r.Waits = 0
		r.reject()
		a.saveOrNote()
		a.Note("the link works again, so %s is rejected", r.Left.name())
	default:
		pause := limit
		for i := 1; i < r.Left.Times && pause < maxPostponement; i++ {
			pause *= 2
		}
		pause = min(pause, maxPostponement)
		left := *r.Left // The saved record shares the old one.
		left.Late = left.Late || err == nil
		r.State, r.Left, r.Waits, a.nextTry = postponed, &left, 0, time.Now().Add(pause)
		if a.saveOrNote(); err == nil {
			a.Note("the link was slow to return, so %s may not have been at fault: it is tried again in %s", left.name(), pause)
		} else {
			a.Note("going back did not restore the link, so %s was not at fault: it is tried again in %s, or once the cluster is back", left.name(), pause)
		}
	}
}

// saveOrNote is for what a wait has shown. If that is lost, the next agent only waits again.
func (a *agent) saveOrNote() {
	if err := a.save(); err != nil {
		a.Note("cannot write the agent's record: %v", err)
	}
}

// reach waits for a delay, and then opens new connections until the cluster answers on one.
func (a *agent) reach(ctx context.Context, delay, limit time.Duration) error {
	return a.await(ctx, limit, func(ctx context.Context) error {
		sleep(ctx, delay)
		for pause := lookEvery; ; pause = min(2*pause, limit/4) {
			_, err := a.source.connect(ctx)
			if err == nil || tellsOfLoss(err) {
				return nil
			}
			if !sleep(ctx, host.Jitter(pause)) {
				return err
			}
		}
	})
}

// goBack makes the good version the one to keep, and reports whether there is one.
func (a *agent) goBack(step string, cause error) bool {
	a.forgetEarlierAfterLoss()
	r, good := a.record, a.good
	if r.wentBack() {
		good = a.takeEarlier(&r)
	}
	if r.Good == nil || good == nil || a.doubtsGood() {
		return false
	}
	a.Note("%v; going back to %s", cause, r.Good.name())
	r.goBack(step, describe(cause))
	a.keep(kept{record: r, contents: good, good: good, inChain: a.vouched})
	a.head, a.heldBack, a.hookEdits = cmp.Or(a.head, a.heldBack), nil, false
	return true
}

// doubtsGood reports whether the agent has heard of a loss since the cluster last had the trial's good version.
func (a *agent) doubtsGood() bool { return a.record.Good != nil && a.vouched != a.source.withdrawn() }

// settleDoubt asks at once, since the link may be gone by the time that the answer is needed.
func (a *agent) settleDoubt() error {
	a.record.Doubted = true
	a.saveOrNote()
	return a.askAboutGood(context.Background(), contactTimeout)
}

// askAboutGood replaces the trial's good version if the cluster has lost it, and fetches it if its copy is damaged.
func (a *agent) askAboutGood(ctx context.Context, limit time.Duration) error {
	r, withdrawals := &a.record, a.source.withdrawn()
	asking, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	lost, err := mayBeLost(asking, a.source, *r.Good, r.Epoch)
	switch {
	case errors.Is(err, errCannotTell): // A retention alone is no loss.
		lost = a.doubtsGood() || a.source.lastLoss() > r.Epoch
	case err != nil:
		if tellsOfLoss(err) {
			a.vouched = -1
		}
		return fmt.Errorf("cannot learn whether the cluster still has %s: %w", r.Good.name(), err)
	}
	if a.vouched, r.Doubted = withdrawals, false; lost {
		a.noteLost(r.Good)
		if r.Good = nil; r.Within > 0 {
			fetching, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			r.Good, a.good = lastSurvivor(fetching, a.source, r.Succeeded)
		}
		return a.save()
	}
	if a.good == nil && a.contents != nil && r.Good.Version.Version > 0 { // A record that the file does not fit may be from a snapshot.
		fetching, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		if o, err := a.source.fetch(fetching, r.Good.Version.Version); err == nil && o.Head == r.Good.Head {
			a.good = o.contents
		}
	}
	return a.save()
}
