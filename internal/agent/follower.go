package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/host"
)

// contactTimeout is how long the agent seeks the cluster before it says that it is offline, and pauses.
const contactTimeout = 5 * time.Second

// follower watches the object, whatever the hook is doing, and never gives up.
type follower struct {
	Config
	newest        chan ledgerlock.Value // holds the newest that the agent has not taken
	had           Version               // the last that it was given, or found in its record
	lacksContents bool                  // of that version
	trouble       error                 // as last reported
}

func (f *follower) run(ctx context.Context) {
	for pause := time.Second; ; pause *= 2 {
		err := f.follow(ctx)
		if ctx.Err() != nil {
			return
		}
		if f.trouble == nil {
			pause = time.Second
		}
		f.report(err)
		limit := f.Heartbeat // a refusal is not about to end
		if errors.Is(err, context.DeadlineExceeded) {
			limit /= 4
		}
		pause = min(pause, limit)
		host.Sleep(ctx, host.Real, host.Jitter(pause))
	}
}

// report passes on only what is news. One time-out is like another.
func (f *follower) report(cause error) {
	gist := func(err error) string {
		if errors.Is(err, context.DeadlineExceeded) {
			err = context.DeadlineExceeded
		}
		return fmt.Sprint(err)
	}
	if gist(cause) != gist(f.trouble) {
		f.Trouble(cause)
	}
	f.trouble = cause
}

func (f *follower) follow(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, contactTimeout)
	head, err := f.Client.Head(limited, f.Object)
	cancel()
	after := f.had.Head
	switch {
	case err != nil:
		return err
	case head.Version < after.Version || head.Version == after.Version && head != after:
		return fmt.Errorf("%w: its head is version %d (%.12s), and %s has had version %d (%.12s)",
			ledgerlock.ErrRolledBack, head.Version, head.Hash, f.File, after.Version, after.Hash)
	case head.Version == 0:
		f.Note("%q has no version yet: %s stays as it is until then", f.Object, f.File)
	case head != after && after.Version > 0:
		f.Note("%s was last given version %d, and the head is %d: this disk was restored from a snapshot, or the agent was away",
			f.File, after.Version, head.Version)
	case f.lacksContents && head == after:
		after = ledgerlock.Head{Version: after.Version - 1, Hash: f.had.Previous}
	}
	if head == after { // otherwise the next value shows that all is well
		f.report(nil)
	}
	options := []ledgerlock.WatchOption{ledgerlock.OnlyNewest(), ledgerlock.WithHeartbeat(f.Heartbeat), ledgerlock.OnTrouble(f.report)}
	for value, err := range f.Client.Watch(ctx, f.Object, after, options...) {
		if err != nil {
			return err
		}
		f.report(nil)
		f.had.Head, f.lacksContents = value.Head(), false
		select {
		case <-f.newest:
		default:
		}
		f.newest <- value
	}
	return nil
}
