package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"
)

// A change may be slow to take effect, so the link is tested again after a version has been applied, and a last time
// Within after its hook or the agent's start. Only that last test can make the agent go back.
//
// An appliance that starts without a link may have been moved, or be in an outage, and must then keep its version.
// So the last test counts only if this process has had a link, or the record says that an earlier one had lost it.
// The tests in between record that.

// retests is how many tests an applied version gets at most, unless the agent restarts.
const retests = 8

// retest makes whichever test is due.
func (a *agent) retest(ctx context.Context, within, limit time.Duration) {
	r, isLast := &a.record, !time.Now().Before(a.lastTest)
	switch {
	case !a.hadLink && r.Waits > 0:
		a.confirm(ctx, settleTime, limit)
	case isLast && a.hadLink:
		r.Waits = 0
		a.confirm(ctx, 0, limit)
	case isLast:
		r.endTests()
	case !time.Now().Before(a.tested.Add(max(within/retests, settleTime))):
		err := a.reach(ctx, 0, contactTimeout)
		if a.tested = time.Now(); err == nil {
			a.hadLink, r.Waits = true, 0
		} else if a.hadLink && !errors.Is(err, errInterrupted) {
			r.Waits = 1
		}
		a.saveOrNote()
	}
}

// takeEarlier makes the newest earlier version whose copy is whole the good one, in a record that has none. It returns the contents.
func (a *agent) takeEarlier(r *record) (contents []byte) {
	for last := len(r.Earlier) - 1; last >= 0 && contents == nil; last-- {
		r.Good, r.Earlier = &r.Earlier[last], r.Earlier[:last]
		contents = a.findCopy(r.Good.Contents)
	}
	return contents
}

// forgetEarlierAfterLoss keeps the agent from going back further once the cluster may have lost versions.
func (a *agent) forgetEarlierAfterLoss() {
	if a.inChain != a.source.withdrawn() || a.doubtsGood() {
		a.record.Earlier = nil
	}
}

// retryApplied tries an applied version again that an outage has made the agent leave, if the head can't take its place.
func (a *agent) retryApplied(ctx context.Context) error {
	head, r := a.head, &a.record
	isDue := r.State == postponed && !time.Now().Before(a.nextTry) || r.State == rejected && (r.Done || a.hooked)
	if !isDue || a.contents == nil || head == nil || !r.rejects(head.Version) && (a.admissions.pause == 0 || a.checked == head) {
		return nil
	}
	newest := r.Version
	for _, v := range r.Undone {
		if v.Head != head.Head && v.Epoch == head.Epoch && v.isAfter(newest) {
			newest = v
		}
	}
	if newest.is(r.Version) || a.inChain != head.withdrawals || sha256.Sum256(head.contents) == r.Contents { // Such a head has reverted it.
		return nil
	}
	var o offer
	if err := a.await(ctx, askTimeout, func(ctx context.Context) error { _, err := a.source.connect(ctx); return err }); err != nil {
		return fmt.Errorf("a new connection does not reach the cluster: %w", err)
	}
	if err := a.await(ctx, fetchTimeout, func(ctx context.Context) (err error) {
		o, err = a.source.fetch(ctx, newest.Version)
		return err
	}); err != nil || o.Head != newest.Head {
		return fmt.Errorf("cannot fetch %s: %w", newest.name(), cmp.Or(err, errCannotTell))
	}
	a.announceSetback() // The record is about to forget why the head has failed.
	if err := a.await(ctx, contactTimeout, a.reporter.flush); errors.Is(err, errInterrupted) {
		return err
	}
	good := r.entry
	o.withdrawals = head.withdrawals
	next := r.try(entry{o.Version, sha256.Sum256(o.contents)}, &good, r.Within)
	next.Older, next.Suspect = true, o.Hash
	err := a.install(&o, next, a.contents)
	if r.Head == o.Head {
		a.trial = trial{vouched: o.withdrawals, hadLink: true}
	}
	return err
}
