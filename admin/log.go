package admin

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/adminlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Event is one thing that was done to the cluster. docs/command-reference.md#log lists the actions.
type Event = adminlog.Event

// LogQuery says which events to read.
type LogQuery struct {
	// From leaves out the events with lower numbers.
	From uint64
	// Follow waits for new events, in place of ending when there are no more.
	Follow bool
	// CaughtUp, unless it is nil, is called whenever the cluster has no more events. With Follow, that is about once a second.
	CaughtUp func()
}

// Log yields the admin log, oldest first. No retention shortens it. It ends after an error.
// If a restore or a rollback takes events that it has read, that is ledgerlock.ErrRolledBack.
func (c *Client) Log(ctx context.Context, q LogQuery) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		err := c.readLog(ctx, q, func(e Event) bool { return e.Number < q.From || yield(e, nil) })
		if errors.Is(err, manage.ErrOtherLog) {
			err = fmt.Errorf("the admin log no longer has all that was read of it: the cluster has been restored, or %w", link.ErrRolledBack)
		}
		if err != nil {
			yield(Event{}, err)
		}
	}
}

func (c *Client) readLog(ctx context.Context, q LogQuery, yield func(Event) bool) error {
	var reader adminlog.Reader
	var state *pb.AccessState
	var changes [][]byte
	for {
		var err error
		changes, state, err = manage.AccessChanges(ctx, c.pool, state)
		if err != nil {
			return err
		}
		for _, encoded := range changes {
			change := new(pb.AccessChange)
			_ = change.UnmarshalVT(encoded) // AccessChanges has decoded it too.
			for _, e := range reader.Events(change) {
				if !yield(e) {
					return nil
				}
			}
		}
		if len(changes) > 0 {
			continue
		}
		if q.caughtUp(); !q.Follow {
			return nil
		}
		if err := c.awaitChange(ctx, state.GetNumber(), q); err != nil {
			return err
		}
	}
}

func (q LogQuery) caughtUp() {
	if q.CaughtUp != nil {
		q.CaughtUp()
	}
}

// awaitChange polls a node's own copy, which costs the control group nothing. It returns now and then all the same, since that node may be cut off.
func (c *Client) awaitChange(ctx context.Context, after uint64, q LogQuery) error {
	const polls = 10
	for range polls {
		host.Sleep(ctx, c.rt, time.Second)
		reply, err := manage.AskAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_Changes_{Changes: &pb.AccessCall_Changes{After: after, AsKnown: true}}})
		if err != nil || reply.State.GetNumber() != after {
			return err
		}
		q.caughtUp()
	}
	return nil
}
