// Package fleet makes one change to many objects, in waves if need be, counts who has applied it, aborts and reverts it,
// and audits their histories. The library's root package gives these their public names, and supplies the calls on single objects.
//
// No run of a rollout overwrites a later change, because of four rules:
//   - Before its first commit, a rollout stores every object's head in a record that can only grow (record.go).
//   - Every attempt, from any machine, expects the lowest head that any record of the ID has for the object (survey.go).
//   - Whoever adds to a record reads all the ID's records again before acting. So of a run and an abort that race,
//     at least one sees the other.
//   - A record that a run can't find may still exist. Unless it has proof that there is none, a run refuses to replace
//     a head that may be later than the ID (presumed.go).
package fleet

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	// maxCalls and MaxBytes bound the calls, and the bytes of contents, that are under way.
	maxCalls = 2048
	MaxBytes = 16 << 20
	// sealers is how many goroutines read and seal the contents that a rollout hands to the pipeline.
	sealers = 4
)

// Client is the library's calls on single objects. A call that returns an Answer returns an error only if it sent
// nothing or, for one that changes nothing, if it got no answer.
type Client interface {
	// List yields the names and versions of the objects under a prefix in order, with the deleted and those that hold records.
	List(ctx context.Context, prefix string) iter.Seq2[Head, error]
	// Read returns the contents of a version, or ErrNotFound, ErrDeleted or ErrDropped.
	Read(ctx context.Context, object string, version proof.Version) ([]byte, error)
	// Receipt returns the receipt of a version, or ErrNotFound or ErrDropped.
	Receipt(ctx context.Context, object string, version proof.Version) (proof.Statement, error)
	// Now returns the cluster's time, as a new ID would have it.
	Now(ctx context.Context) (time.Time, error)
	// Clock returns the cluster's time, once any call has been answered. After a loss it is behind Now for some minutes.
	Clock() time.Time
	// LossFloor returns the least date of the IDs that were minted after the latest accepted loss or restore.
	// It is long ago if there has been none.
	LossFloor(ctx context.Context) (time.Time, error)
	// HasNoTrace reports whether every shard has found that it holds no record of the ID and no commit of it, under any prefix.
	// It is not sure if a shard gave up, which none does for a profile that reads all.
	// A node of an earlier release can't tell, and may deny the call.
	// If beforeMillis is set, only what was committed before then counts.
	HasNoTrace(ctx context.Context, id proof.ID, beforeMillis int64, readsAll bool, answered func()) (absent, sure bool, err error)
	// Mark closes an ID on an object that holds marks, which the profile's own rights need not cover.
	Mark(ctx context.Context, object string, id proof.ID) error
	// MarkerContents returns what the marker of a report on an object holds, if a reader of that object has made it.
	MarkerContents(ctx context.Context, report, object string) ([]byte, error)
	// Lookup returns the ID's verdict, if it has one.
	Lookup(ctx context.Context, object string, id proof.ID) (Answer, error)
	// Check is Lookup for a caller that means to commit these contents, so the answer may be Reused.
	// With settle, it also drops the intent of an ID that has a verdict.
	Check(ctx context.Context, object string, id proof.ID, contents []byte, settle bool) (Answer, error)
	// Create commits an object's first version, under a new ID.
	Create(ctx context.Context, object string, contents []byte) (Answer, error)
	// PutAt commits contents on one version of the object, whoever has its fence. It closes the ID if the head has moved on.
	// It waits only for room in a pipeline, and calls done exactly once. That must not wait.
	PutAt(ctx context.Context, object string, id proof.ID, expected proof.Version, contents []byte, done func(Answer, error))
	// DeleteAt is PutAt for a deletion.
	DeleteAt(ctx context.Context, object string, id proof.ID, expected proof.Version, done func(Answer, error))
	// Resolve returns the ID's verdict, and closes the ID if it has none.
	Resolve(ctx context.Context, object string, id proof.ID) (Answer, error)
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
	Deleted bool
}

// Answer is what a shard has proven about an ID on one object.
type Answer struct {
	// State is Committed, Closed, Reused or Unknown.
	State State
	// Version is the one that the ID committed, or the head when the ID was closed.
	Version proof.Version
	// Hash is that of the version that the ID committed.
	Hash proof.Hash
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
)

// Fleet runs operations on many objects, as one identity.
type Fleet struct {
	Client   Client
	Runtime  host.Runtime
	Identity pki.Identity
	// IdleTimeout ends an operation once no call has been answered for this long. 0 waits until the context ends.
	IdleTimeout time.Duration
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

// list passes on each object under a prefix, in order, with those that hold records and markers.
func (f Fleet) list(ctx context.Context, prefix string, each func(Head)) error {
	return f.withIdleTimeout(ctx, func(ctx context.Context, answered func()) error {
		for head, err := range f.Client.List(ctx, prefix) {
			if err != nil {
				return err
			}
			each(head)
			answered()
		}
		return nil
	})
}

// fatal returns a call's error if the next object would fare no better, as with a full disk or a revoked profile.
// It returns nil for those that hold for one shard, or one version, alone.
func fatal(err error) error {
	if errors.Is(err, link.ErrTooOld) || errors.Is(err, link.ErrRolledBack) || errors.Is(err, link.ErrDamaged) {
		return nil
	}
	return err
}
