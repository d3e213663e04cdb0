package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// admit makes the head the version to keep, if it may be tried now. The record's own version has been admitted before.
func (a *agent) admit(ctx context.Context) error {
	a.dropWithdrawn()
	head, r := a.head, &a.record
	switch {
	case head == nil || r.rejects(head.Version):
		return nil
	case head.Head == r.Head && a.contents == nil:
		return a.install(head, *r, a.good)
	case head.Head == r.Head || head != a.cleared:
		return nil
	case r.awaitsLink() || a.isPostponed(head) && time.Now().Before(a.nextTry):
		return nil
	}
	if a.checked != head {
		if err := a.runCheck(head.Version, head.contents); err != nil {
			return a.failed(head.Version, "check", fmt.Errorf("the check failed for %s, which was not installed: %w", head.name(), err))
		}
		a.checked = head
	}
	next := entry{head.Version, sha256.Sum256(head.contents)}
	good, contents, err := a.chooseGood(ctx, next)
	if a.skips(ctx, head) {
		return errInterrupted
	}
	if err == nil && a.ConfirmWithin > 0 {
		err = a.testLink(ctx, head, good)
	}
	if a.skips(ctx, head) {
		return errInterrupted
	} else if err != nil {
		return fmt.Errorf("%s was not installed: %w", head.name(), err)
	}
	if err = a.install(head, r.try(next, good, a.ConfirmWithin), contents); r.Head == head.Head {
		a.checked, a.announced, a.skipped, a.trial = nil, nil, 0, trial{vouched: head.withdrawals, hadLink: true}
	}
	return err
}

// maxSkips bounds the versions in a row that are dropped after their checks, so that a busy object can't starve a slow check.
// Versions that have been reverted have a higher bound, which only an object that keeps changing back and forth reaches.
const maxSkips, maxRevertedSkips = 3, 8

// skips reports whether a newer version has come during an offer's admission, and takes its place.
// One that asks for the contents that the file has, as a revert does, always takes it.
func (a *agent) skips(ctx context.Context, o *offer) bool {
	select {
	case newer := <-a.newest:
		a.receive(newer)
	default:
	}
	if a.head == o || a.skipped >= maxSkips && a.head != nil && sha256.Sum256(a.head.contents) != a.record.Contents && !a.isReverted(ctx, o) {
		return false
	}
	a.skipped++
	return true
}

// isReverted reports whether the version after an offer has put back the one before it, or the cluster has not answered.
func (a *agent) isReverted(ctx context.Context, o *offer) (reverted bool) {
	if a.skipped >= maxRevertedSkips || o.Version.Version == 1 {
		return false
	}
	err := a.await(ctx, fetchTimeout, func(ctx context.Context) error {
		before, noBefore := a.source.fetch(ctx, o.Version.Version-1)
		after, noAfter := a.source.fetch(ctx, o.Version.Version+1)
		reverted = noBefore == nil && noAfter == nil && bytes.Equal(before.contents, after.contents) && !bytes.Equal(o.contents, after.contents)
		return ctx.Err()
	})
	return err != nil || reverted
}

func (a *agent) isPostponed(o *offer) bool {
	return a.record.State == postponed && a.record.Left.Head == o.Head
}

// install makes an offer the version to keep, but only if the file takes it now. Otherwise the last version goes on, and so does its trial.
func (a *agent) install(o *offer, r record, good []byte) error {
	if o.withdrawals != a.source.withdrawn() {
		return errInterrupted
	}
	before := a.kept
	a.kept = kept{record: r, contents: o.contents, good: good, inChain: o.withdrawals}
	err := a.write()
	if a.written {
		a.keep(a.kept)
		return a.failed(o.Version, "write", err)
	}
	if before.record.Head == o.Head {
		before.record.Runs = a.record.Runs
	}
	if a.kept = before; a.contents != nil {
		_ = a.save() // The next agent can also tell from the file that the version was not written.
	}
	return a.failed(o.Version, "write", cmp.Or(err, errInterrupted))
}

func (a *agent) keep(k kept) { a.kept, a.writes, a.steps, a.rerun = k, retry{}, retry{}, false }

// dropWithdrawn gives up a head that the cluster may have lost.
func (a *agent) dropWithdrawn() {
	if a.head != nil && a.head.withdrawals != a.source.withdrawn() {
		a.head = nil
	}
}

// maxReverts bounds the earlier contents that the agent knows a revert by.
const maxReverts = 64

// testLink makes sure that a new connection works before the version is installed, so that the version can be blamed if none works after.
// A revert gets one try even if none does. A confirmed change may have come to shut out new connections, and nothing else could undo that.
// It also reports the trial, since the agent may be unable to report anything later.
func (a *agent) testLink(ctx context.Context, o *offer, good *entry) error {
	var head ledgerlock.Head
	err := a.await(ctx, min(a.ConfirmWithin, askTimeout), func(ctx context.Context) (err error) {
		head, err = a.source.connect(ctx)
		return err
	})
	switch {
	case err == nil && head != o.Head && (a.isPostponed(o) || a.skipped < maxSkips):
		return errors.New("it is no longer the head")
	case err == nil:
		if good != nil && !slices.Contains(a.connectedWith, good.Contents) {
			a.connectedWith = append(a.connectedWith[max(len(a.connectedWith)+1-maxReverts, 0):], good.Contents)
		}
	case errors.Is(err, errInterrupted) || a.isPostponed(o) || !slices.Contains(a.connectedWith, sha256.Sum256(o.contents)):
		return fmt.Errorf("a new connection does not reach the cluster: %w", err)
	default:
		a.Note("a new connection does not reach the cluster, but one did with the contents of %s, so that is tried", o.name())
	}
	if a.announced != o { // A write that keeps failing is reported once.
		a.announced = o
		a.tell(outcome(o.Version, fleet.Confirming))
	}
	if err := a.await(ctx, contactTimeout, a.reporter.flush); errors.Is(err, errInterrupted) { // A report that fails holds up no version.
		return err
	}
	return nil
}
