package agent

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// source answers the agent's questions about its object. It is the follower, or a test's stand-in, and is safe for concurrent use.
type source interface {
	// withdrawn counts the times that the cluster may have lost what it had offered.
	withdrawn() int64
	// lastLoss is the epoch of the last accepted loss that this process has been told of, or 0.
	lastLoss() uint32
	// connect reads the head on a connection that it opens for just that.
	connect(ctx context.Context) (ledgerlock.Head, error)
	// readHead reads the head on the connection that is open, if one is.
	readHead(ctx context.Context) (ledgerlock.Head, error)
	// has reports whether a version is in the object's chain. It fails with errCannotTell if that part of the history is gone.
	has(ctx context.Context, head ledgerlock.Head) (bool, error)
	// fetch tries until it has a version, or the cluster has said that it has no such contents.
	fetch(ctx context.Context, version ledgerlock.Version) (offer, error)
}

var errCannotTell = errors.New("the cluster no longer has that part of the history")

func (f *follower) withdrawn() int64 { return f.withdrawals.Load() }
func (f *follower) lastLoss() uint32 { return f.told.Load() }

// connect leaves the follower's own connection alone, since that may outlast a change that shuts out new ones.
// It shares the follower's state, which has the addresses that the profile lacks.
func (f *follower) connect(ctx context.Context) (ledgerlock.Head, error) {
	client, err := ledgerlock.New(f.Profile, func(s *setup.Client) { s.SharedState, s.Told, s.Disowned = f.state.Load(), f.toldOf, f.disowned.Load() })
	if err != nil {
		return ledgerlock.Head{}, err
	}
	defer client.Close()
	return client.Head(ctx, f.Object)
}

func (f *follower) readHead(ctx context.Context) (ledgerlock.Head, error) {
	return f.client.Load().Head(ctx, f.Object)
}

func (f *follower) has(ctx context.Context, head ledgerlock.Head) (bool, error) {
	for verdict, err := range f.client.Load().History(ctx, f.Object, head.Version) {
		if errors.Is(err, ledgerlock.ErrDropped) || errors.Is(err, ledgerlock.ErrDamaged) {
			return false, errCannotTell
		} else if !errors.Is(err, ledgerlock.ErrNotFound) {
			return err == nil && verdict.Receipt.Head() == head, err
		}
	}
	return false, nil
}

func (f *follower) fetch(ctx context.Context, version ledgerlock.Version) (offer, error) {
	for pause := time.Second; ; pause = min(2*pause, f.Heartbeat) {
		switch value, err := f.client.Load().GetVersion(ctx, f.Object, version); {
		case err == nil:
			return f.unpack(versionOf(value), value.Contents), nil
		case errors.Is(err, ledgerlock.ErrDeleted):
			return offer{deleted: true}, nil
		case errors.Is(err, ledgerlock.ErrNotFound) || errors.Is(err, ledgerlock.ErrDropped) || errors.Is(err, ledgerlock.ErrDamaged) || ctx.Err() != nil:
			return offer{}, err
		}
		sleep(ctx, host.Jitter(pause))
	}
}

// tellsOfLoss reports whether an error is the cluster's own word that it may have lost versions.
func tellsOfLoss(err error) bool {
	return errors.Is(err, ledgerlock.ErrLost) || errors.Is(err, ledgerlock.ErrRolledBack)
}

// reply is an answer, with the contents of the version that it has found.
type reply struct {
	answered
	contents []byte
}

// findOut answers one of the machine's questions, before ctx ends.
func findOut(ctx context.Context, s source, reporter *reporter, q question) (r reply) {
	switch q.kind {
	case askReach:
		r.err = reach(ctx, s, q)
	case askConnect:
		r.head, r.err = s.connect(ctx)
	case askHead:
		r.head, r.err = s.readHead(ctx)
	case askToClear, askAboutDoubt, askBeforeGoingBack:
		r.yes, r.err = s.has(ctx, q.about)
	case askToRelease, askToAnnounce:
		r.err = reporter.flush(ctx)
	case askContents, askApproval:
		if o, err := s.fetch(ctx, q.about.Version); err == nil && o.Head == q.about && o.terms.unfit == "" {
			r.found.version, r.contents, r.grant = o.version, o.contents, o.terms.grant
		} else {
			r.err = ctx.Err()
		}
	case askIdentity:
		r = identify(ctx, s, q)
		r.err = ctx.Err()
	case askReverted:
		before, noBefore := s.fetch(ctx, q.about.Version-1)
		after, noAfter := s.fetch(ctx, q.about.Version+1)
		if noBefore == nil && noAfter == nil && bytes.Equal(before.contents, after.contents) {
			own, _ := s.fetch(ctx, q.about.Version) // What can't be fetched counts as different.
			r.yes = !bytes.Equal(own.contents, after.contents)
		}
		r.err = ctx.Err()
	}
	return r
}

// reach counts word of a loss as an answer, since that has come from the cluster too.
func reach(ctx context.Context, s source, q question) error {
	for pause := time.Second; ; pause = min(2*pause, (q.limit-q.delay)/4) {
		_, err := s.connect(ctx)
		if err == nil || tellsOfLoss(err) {
			return nil
		}
		if !sleep(ctx, host.Jitter(pause)) {
			return err
		}
	}
}

// maxCompared bounds the versions that identify fetches.
const maxCompared = 16

// identify compares the newest versions first. The file may hold any that is too old to be compared, or that is gone.
func identify(ctx context.Context, s source, q question) (r reply) {
	for v := q.about.Version - 1; v > q.after && ctx.Err() == nil; v-- {
		isCompared, mayBeInFile := v+maxCompared >= q.about.Version, true
		if isCompared {
			o, err := s.fetch(ctx, v)
			sum := ledgerlock.Hash(sha256.Sum256(o.contents))
			if err == nil && !o.deleted && sum == q.heldCopy {
				r.found.version, r.contents = o.version, o.contents
				return r
			}
			mayBeInFile = err != nil || !o.deleted && sum == q.file
		}
		if mayBeInFile && !q.file.IsZero() && r.later == 0 {
			r.later = v
		}
		if !isCompared || r.later > 0 && q.heldCopy.IsZero() {
			break
		}
	}
	return r
}
