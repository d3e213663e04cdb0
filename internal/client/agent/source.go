package agent

import (
	"context"
	"errors"
	"sync"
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
	client, err := ledgerlock.New(f.Profile, func(s *setup.Client) { s.SharedState, s.Told = f.state.Load(), f.toldOf })
	if err != nil {
		return ledgerlock.Head{}, err
	}
	defer client.Close()
	return client.Head(ctx, f.Object)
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
			return offer{Version: f.versionOf(value), contents: value.Contents}, nil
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

// errInterrupted is for a step that was cut short because the agent is ending, or the file is held. It is no failure.
var errInterrupted = errors.New("interrupted")

// await asks the cluster something for a limited time, and looks after the file meanwhile. The question must not touch the agent's state.
func (a *agent) await(ctx context.Context, limit time.Duration, ask func(context.Context) error) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer := make(chan error, 1)
	asking.Go(func() { answer <- ask(limited) })
	for state := a.record.State; ; {
		select {
		case err := <-answer:
			if ctx.Err() != nil || a.isHeld() {
				return errInterrupted
			}
			return err
		case <-time.After(lookEvery):
			if a.lookAfterFile(); a.isHeld() || a.record.State != state {
				return errInterrupted
			}
			if a.record.Done { // The state directory may have been removed, and the wait may be long.
				a.attempt(&a.steps, a.save)
			}
		}
	}
}
