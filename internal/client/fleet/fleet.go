// Package fleet makes one change to many objects, in waves if need be, counts who has applied it, aborts and reverts it,
// and audits their histories. The library's root package gives these their public names, and supplies the calls on single objects.
//
// No run of a rollout replaces a version from after its plan, because of three rules:
//   - An ID has one plan in the whole cluster. It has each object's head, and never changes (plan.go).
//   - The plan's root commits under the rollout's own ID, before any target does. So once a loss has taken the root,
//     or an abort has come first, that ID can get no other plan (plan_store.go).
//   - Every commit, from any machine, expects the head that the plan has (rollout.go).
package fleet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	// maxCalls and MaxBytes bound the calls, and the bytes of contents, that are under way.
	maxCalls = 2048
	MaxBytes = 16 << 20
	// sealers is how many goroutines read and seal the contents that a rollout hands to the pipeline.
	sealers = 4
	// batchSize is how many of a plan's entries are unpacked at a time.
	batchSize = 32 << 10
)

// Client is the library's calls on single objects. A call that returns an Answer returns an error only if it sent
// nothing or, for one that changes nothing, if it got no answer.
type Client interface {
	// List yields the names and versions of the objects under a prefix in order, with the deleted and the hidden ones.
	List(ctx context.Context, prefix string) iter.Seq2[Head, error]
	// MayHaveLost reports false only if every shard has said, in every List so far, that it has never had a loss.
	MayHaveLost() bool
	// Ban has every shard close an ID wherever it has no verdict under a prefix, even on objects that don't exist yet.
	Ban(ctx context.Context, prefix string, id proof.ID) error
	// Read returns the contents of a version, or ErrNotFound, ErrDeleted or ErrDropped.
	Read(ctx context.Context, object string, version proof.Version) ([]byte, error)
	// ReadAuthored is Read with the version's head and author. Version 0 means the newest.
	ReadAuthored(ctx context.Context, object string, version proof.Version) (Authored, error)
	// ReadPair reads a version and the next in one call. It returns the zero Pair unless that brings the contents of both.
	ReadPair(ctx context.Context, object string, first proof.Version) Pair
	// Receipt returns the receipt of a version, or ErrNotFound or ErrDropped. Version 0 means the head. It has its Author.
	Receipt(ctx context.Context, object string, version proof.Version) (Receipt, error)
	// MarkerContents returns what the marker of a report on an object holds, if a reader of that object has made it.
	MarkerContents(ctx context.Context, report, object string) ([]byte, error)
	// Contacts asks the nodes about agents.
	Contacts(ctx context.Context, call *pb.ContactsCall) (*pb.Contacts, error)
	// Lookup returns the ID's verdict, if it has one.
	Lookup(ctx context.Context, object string, id proof.ID) (Answer, error)
	// Check is Lookup for a caller that means to commit these contents, so the answer may be Reused.
	// With settle, it also drops the intent of an ID that has a verdict.
	Check(ctx context.Context, object string, id proof.ID, contents []byte, settle bool) (Answer, error)
	// CreateOnce commits an object's first version. Calls with one ID may bring different contents, and all get the first's receipt.
	CreateOnce(ctx context.Context, object string, id proof.ID, contents []byte) (Answer, error)
	// PutAt commits contents on one version of the object, whoever has its fence. It closes the ID if the head has moved on.
	// It waits only for room in a pipeline, and calls done exactly once. That must not wait.
	PutAt(ctx context.Context, object string, id proof.ID, expected proof.Version, contents []byte, done func(Answer, error))
	// Delete deletes an object, under a new ID.
	Delete(ctx context.Context, object string) error
	// Resolve returns the ID's verdict, and closes the ID if it has none.
	Resolve(ctx context.Context, object string, id proof.ID) (Answer, error)
	// Settle drops the intent of an ID that is known to have a verdict.
	Settle(object string, id proof.ID)
}

// The errors of Client.Read.
var (
	ErrNotFound = errors.New("no such version")
	ErrDeleted  = errors.New("the version is a deletion")
	ErrDropped  = errors.New("the retention has dropped the version")
)

// Head is an object in a listing.
type Head struct {
	Object  string
	Version proof.Version
	Hash    proof.Hash
	Deleted bool
	Damaged bool // A salvage may have lost a later version.
}

// Authored is a version's contents and head, and who committed it when, as the cluster attests.
type Authored struct {
	Contents []byte
	Head     proof.Head
	Author   string
	Time     time.Time
}

// Pair is the contents of two versions in a row, and the ID that committed the second.
type Pair struct {
	Before, After []byte
	ID            proof.ID
}

// Receipt is that of a version.
type Receipt struct {
	proof.Statement
	// Matches reports whether the version has these contents.
	Matches func(contents []byte) bool
	// BeforeLoss means that the object's shard has had a loss since the version, or at any time if the error is ErrNotFound.
	// If that is so of the head, the object's appliance may still run a later version, which was lost.
	BeforeLoss bool
}

// Answer is what a shard has proven about an ID on one object.
type Answer struct {
	// State is Committed, Closed, Reused or Unknown.
	State State
	// Version is the one that the ID committed, or the head when the ID was closed.
	Version proof.Version
	// Hash is that of the version that the ID committed.
	Hash proof.Hash
	// Deletes is set if that version is a deletion.
	Deletes bool
	// Head is the object's version at the time of the answer. Only Lookup, Check and Resolve set it, and no commit relies on it.
	Head proof.Version
	// Earlier is set if another run brought the verdict about.
	Earlier bool
	// Cause is why the state is Unknown. It is nil if the ID simply has no verdict yet.
	Cause error
	// Verdict is the library's own, with the proof. It may be nil if the state is Unknown.
	Verdict interface{ Matches(contents []byte) bool }
}

// State is what has become of a rollout on one object.
type State string

// The states. The library's root package describes them.
const (
	Unknown   State = "unknown"
	Committed State = "committed"
	Closed    State = "closed"
	Reused    State = "reused"
	Moved     State = "moved"
	Pending   State = "pending"
	TooOld    State = "too_old"
	Reverted  State = "reverted"
	Created   State = "created"
	Dropped   State = "dropped"
	Damaged   State = "damaged"
	Lost      State = "lost"
	// Unchanged is for an object that held its contents already, and whose appliances hold the rollout up.
	Unchanged State = "unchanged"
	// Uncompared takes the place of Committed in all that an operator is told, and where the contents are dropped or damaged.
	Uncompared State = "uncompared"
)

// Fleet runs operations on many objects, as one identity.
type Fleet struct {
	Client   Client
	Runtime  host.Runtime
	Identity pki.Identity
	// Labels is manage.Labels.
	Labels func(ctx context.Context, prefix string, answered func()) (*label.Directory, error)
	// IdleTimeout ends an operation once no call has been answered for this long. 0 waits until the context ends.
	IdleTimeout time.Duration

	// listRate is the most names that a listing takes in a second. 0 is no limit.
	listRate float64
}

func (f Fleet) sweep(width int, tick func(done int)) *sweep {
	return &sweep{rt: f.Runtime, width: width, idleTimeout: f.IdleTimeout, onTick: tick}
}

// contentsSweep returns a sweep whose jobs hold contents, and tell it of them.
func (f Fleet) contentsSweep(tick func(done int)) *sweep {
	s := f.sweep(maxCalls, tick)
	s.holdsContents = true
	return s
}

// withIdleTimeout runs one job of many calls, which says when each is answered.
func (f Fleet) withIdleTimeout(ctx context.Context, job func(ctx context.Context, answered func()) error) error {
	s := f.sweep(1, nil)
	var failure error // After a time-out, this has what the shard last said too.
	err := s.run(ctx, 1, func(ctx context.Context, _ int) error {
		failure = job(ctx, s.answered)
		return failure
	})
	if errors.Is(failure, err) {
		return failure
	}
	return err
}

// call makes one call, within the idle time-out.
func call[T any](ctx context.Context, f Fleet, call func(context.Context) (T, error)) (result T, err error) {
	err = f.withIdleTimeout(ctx, func(ctx context.Context, _ func()) (err error) {
		result, err = call(ctx)
		return err
	})
	return result, err
}

// batches yields the items in order, up to size at a time, and the number that came before them. It reuses the slice.
func batches[T any](items iter.Seq[T], size int) iter.Seq2[int, []T] {
	return func(yield func(int, []T) bool) {
		var batch []T
		before := 0
		for item := range items {
			if batch = append(batch, item); len(batch) == size {
				if !yield(before, batch) {
					return
				}
				before, batch = before+size, batch[:0]
			}
		}
		if len(batch) > 0 {
			yield(before, batch)
		}
	}
}

// list passes on each object under a prefix, in order, with the deleted and the hidden ones.
func (f Fleet) list(ctx context.Context, prefix string, each func(Head)) error {
	return f.withIdleTimeout(ctx, func(ctx context.Context, answered func()) error {
		pace := newListPace(f.listRate, f.Runtime.Elapsed())
		for head, err := range f.Client.List(ctx, prefix) {
			if err != nil {
				return err
			}
			each(head)
			answered()
			if !pace.step(ctx, f.Runtime) {
				return context.Cause(ctx)
			}
		}
		return nil
	})
}

// listPace slows a listing down. A shard is asked for its next page only as the last is used up, so that spreads the nodes' work.
type listPace struct {
	rate  float64
	names int           // These have been listed since the last pause.
	due   time.Duration // That pause ended at this time.
	until time.Duration // No pause ends after this time.
}

// maxPaced bounds how long a listing is slowed down, so that its news is not much later however many names there are.
const maxPaced = 15 * time.Second

func newListPace(rate float64, now time.Duration) listPace {
	return listPace{rate: rate, due: now, until: now + maxPaced}
}

// step follows each name, and pauses after a hundredth of a second's worth. It reports false if ctx has ended meanwhile.
func (p *listPace) step(ctx context.Context, rt host.Runtime) bool {
	if p.names++; p.rate <= 0 || float64(p.names) < p.rate/100 {
		return true
	}
	now := rt.Elapsed()
	p.due = max(p.due+time.Duration(float64(p.names)/p.rate*float64(time.Second)), now) // Time that was lost is not made up for.
	p.names = 0
	return p.due > p.until || host.Sleep(ctx, rt, p.due-now)
}

// isOperator reports whether the profile has only redacted reports and plans, and no contents.
func (f Fleet) isOperator() bool { return f.Identity.Role == pki.Operator }

// checkWrite returns an error unless the profile may write every name that starts with a prefix.
func (f Fleet) checkWrite(prefix string) error {
	if !f.Identity.CanWrite(prefix) {
		return fmt.Errorf("%w: %s may not write all that starts with %q", link.ErrDenied, f.Identity, prefix)
	}
	return nil
}

// fatal returns a call's error if the next object would fare no better, as with a full disk or a revoked profile.
// It returns nil for those that hold for one shard, or one version, alone.
func fatal(err error) error {
	if errors.Is(err, link.ErrTooOld) || errors.Is(err, link.ErrRolledBack) || errors.Is(err, link.ErrDamaged) || errors.Is(err, ErrOldAgent) {
		return nil
	}
	return err
}
