package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock"
)

// losses is what the follower knows of accepted losses. The agent can answer only for its own objects, so it acknowledges none for its name,
// which other programs may share. Each of its requests says how far it has been told.
type losses struct {
	told atomic.Uint32 // This is the epoch of the object's last loss that this process has been told of, or 0.
	// recorded is the epoch of the record's version at the start. An earlier agent had passed every loss up to it.
	recorded uint32
}

// toldOf is setup.Client.Told. The report and its marker need no notice, since the reporter compares them with what it has told.
func (f *follower) toldOf(object string) uint32 {
	if object != f.Object {
		return math.MaxUint32
	}
	return max(f.recorded, f.told.Load())
}

// headPastLoss returns an object's head, and first notes any loss that stands in the way.
// The shard has checked the agent's proof of its version by then, and the record outlasts that proof.
func (f *follower) headPastLoss(ctx context.Context, client *ledgerlock.Client, object string) (ledgerlock.Head, error) {
	for {
		head, err := client.Head(ctx, object)
		loss, lost := errors.AsType[*ledgerlock.LossError](err)
		if !lost {
			return head, err
		}
		if f.Note("%s", loss.Summary()); object == f.Object {
			f.told.Store(loss.Epoch)
		}
		if err := client.AcknowledgeLoss(ctx, loss); err != nil {
			return head, err
		}
	}
}

// clearHead lets the head be admitted, unless the file may hold a later version that the cluster has lost. Then it holds the head back.
// Only the file counts: a version that was offered, and never written, protects nothing.
func (a *agent) clearHead(ctx context.Context) error {
	a.dropWithdrawn()
	head := a.head
	if head == nil || head == a.cleared {
		return nil
	}
	lost, err := a.mayHoldLost(ctx, head)
	switch {
	case err != nil:
		return err
	case !lost:
		a.cleared = head
	case a.contents != nil:
		a.head, a.heldBack = nil, head
		a.Note("%s keeps %s until an admin has accepted its loss, and a new version is committed", a.File, a.record.name())
	default:
		a.head, a.heldBack = nil, head
		a.Note("%v", a.failed(head.Version, "write", fmt.Errorf("%s may hold a version of %q that was lost, so it stays as it is until a new version is committed. "+
			"To take version %d once an admin has accepted the loss, empty the file and start the agent again", a.File, a.Object, head.Version.Version)))
	}
	return nil
}

// mayHoldLost reports whether the file may hold a lost version that is later than the head.
// A loss that no admin has accepted may yet be undone, so until then the record's version counts even if the file is gone.
func (a *agent) mayHoldLost(ctx context.Context, head *offer) (bool, error) {
	r := &a.record
	own, inChain := r.Version, a.inChain == head.withdrawals
	if a.contents == nil && head.Epoch < a.source.lastLoss() {
		switch found, sum, err := a.target.contents(); {
		case err != nil || len(found) == 0 || sum == sha256.Sum256(head.contents):
			return false, a.failed(head.Version, "write", err)
		case r.Good == nil || r.Good.Version.Version == 0 || sum != r.Good.Contents:
			return true, nil
		}
		own, inChain = r.Good.Version, false
	}
	if inChain || own.Version == 0 || own.Head == head.Head || own.Hash == head.Previous || own.Epoch < head.Epoch {
		return false, nil
	} else if !head.isAfter(own) {
		return true, nil
	}
	err := a.await(ctx, askTimeout, func(ctx context.Context) (err error) {
		inChain, err = a.source.has(ctx, own.Head)
		return err
	})
	if errors.Is(err, errCannotTell) { // The head is a later version of the same epoch.
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("cannot learn whether the cluster still has %s: %w", own.name(), err)
	}
	return !inChain, nil
}

func (v Version) is(other Version) bool { return v.Head == other.Head }

// isAfter orders versions across losses, after which numbers repeat.
func (v Version) isAfter(other Version) bool {
	return v.Epoch > other.Epoch || v.Epoch == other.Epoch && v.Version > other.Version
}
