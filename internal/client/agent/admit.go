package agent

import (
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
	case head.Head == r.Head:
		if a.contents == nil {
			a.adopt(head, *r, a.good)
		}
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
	if err == nil && a.ConfirmWithin > 0 {
		err = a.testLink(ctx, head, good)
	}
	if err != nil {
		return fmt.Errorf("%s was not installed: %w", head.name(), err)
	}
	a.adopt(head, r.try(next, good, a.ConfirmWithin), contents)
	a.checked, a.trial = nil, trial{vouched: head.withdrawals}
	return nil
}

func (a *agent) isPostponed(o *offer) bool {
	return a.record.State == postponed && a.record.Left.Head == o.Head
}

func (a *agent) adopt(o *offer, r record, good []byte) {
	if a.unwritten == nil {
		a.before = a.kept
	}
	a.unwritten = o
	a.keep(kept{record: r, contents: o.contents, good: good})
}

func (a *agent) keep(k kept) { a.kept, a.writes, a.steps, a.rerun = k, retry{}, retry{}, false }

// dropWithdrawn gives up each version that the cluster may have lost, unless the file already has it.
func (a *agent) dropWithdrawn() {
	if a.head != nil && a.head.withdrawals != a.source.withdrawn() {
		a.head = nil
	}
	if a.unwritten != nil && a.unwritten.withdrawals != a.source.withdrawn() {
		a.keep(a.before)
		a.before, a.unwritten = kept{}, nil
		a.target.seen = nil // A write that failed may have come as far as the file.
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
	case err == nil && a.isPostponed(o) && head != o.Head:
		return errors.New("it is no longer the head")
	case err == nil:
		if good != nil {
			a.connectedWith = append(a.connectedWith[max(len(a.connectedWith)+1-maxReverts, 0):], good.Contents)
		}
	case errors.Is(err, errInterrupted) || a.isPostponed(o) || !slices.Contains(a.connectedWith, sha256.Sum256(o.contents)):
		return fmt.Errorf("a new connection does not reach the cluster: %w", err)
	default:
		a.Note("a new connection does not reach the cluster, but one did with the contents of %s, so that is tried", o.name())
	}
	a.reporter.tell(outcome(o.Version, fleet.Confirming))
	if err := a.await(ctx, contactTimeout, a.reporter.flush); errors.Is(err, errInterrupted) { // A report that fails holds up no version.
		return err
	}
	return nil
}
