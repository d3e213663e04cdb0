package bench

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/bench/load"
)

const (
	// A fleet has settled once each client has made settleReads reads, and none has dialed for settleQuiet.
	// Both are above what a client needs to ask for a move, and to make it.
	settleReads, settleQuiet = 20, 1500 * time.Millisecond
	// A fleet gets maxSettle at most, and stops startMargin before a fixed start.
	maxSettle, startMargin = time.Minute, 5 * time.Second
	// minPass keeps a small fleet from reading as fast as it can.
	minPass = 50 * time.Millisecond
)

// settleFleet has every client read its object until they have all moved to their leaders' nodes, as appliances do once, early in their lives.
func (r *run) settleFleet(ctx context.Context) error {
	end := time.Now().Add(maxSettle)
	if latest := r.Start.Add(-startMargin); !r.Start.IsZero() && latest.Before(end) {
		end = latest
	}
	dialed, quietSince := r.clients.dialed.Load(), time.Now()
	for pass := 0; time.Now().Before(end) && (pass < settleReads || time.Since(quietSince) < settleQuiet); pass++ {
		began := time.Now()
		err := r.each(ctx, func(ctx context.Context, o *object, _ load.Job) error {
			_, err := o.client.Head(ctx, o.name)
			return err
		})
		if err != nil {
			return err
		}
		time.Sleep(minPass - time.Since(began))
		if now := r.clients.dialed.Load(); now != dialed || pass < settleReads {
			dialed, quietSince = now, time.Now()
		}
	}
	return nil
}
