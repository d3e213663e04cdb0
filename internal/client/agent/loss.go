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
	// unexplained is the SHA-256 of a file that the record does not account for, until the agent is offered a version. Otherwise it is zero.
	unexplained ledgerlock.Hash
	reporter    *reporter // It is told of a version that is held back.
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

// holdsBack reports whether a version is from before a loss, while the file may hold a later one that was lost.
func (f *follower) holdsBack(value ledgerlock.Value) bool {
	if f.unexplained == (ledgerlock.Hash{}) || value.Verdict.Receipt.Epoch >= f.told.Load() ||
		value.Verdict.Receipt.Deleted || sha256.Sum256(value.Contents) == f.unexplained {
		return false
	}
	err := fmt.Errorf("%s may hold a version of %q that was lost, so it stays as it is until a new version is committed. "+
		"To take version %d, empty the file and start the agent again", f.File, f.Object, value.Head().Version)
	f.report(err)
	f.reporter.tell(failure(f.versionOf(value), "write", describe(err)))
	return true
}
