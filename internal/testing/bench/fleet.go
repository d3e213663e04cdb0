package bench

import (
	"context"
	"strconv"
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

// enrollFleet makes the clients. The first objects are one of each client, and the names of its others start with that one's.
func (r *run) enrollFleet(ctx context.Context) error {
	clients := r.share(r.Objects)
	return r.eachOf(ctx, clients, func(_ context.Context, first *object, job load.Job) (err error) {
		first.name = r.objectName(job.Object)
		first.client, err = r.clients.appliance(first.name, !r.Blocking)
		for i := 1; i < r.ObjectsEach; i++ {
			o := &r.objects[i*clients+job.Object]
			o.name, o.client = first.name+"-"+strconv.Itoa(i), first.client
		}
		return err
	})
}

// settleFleet has every client read its object until they have all moved to their leaders' nodes, as appliances do once, early in their lives.
func (r *run) settleFleet(ctx context.Context) error {
	end := time.Now().Add(maxSettle)
	if latest := r.Start.Add(-startMargin); !r.Start.IsZero() && latest.Before(end) {
		end = latest
	}
	dialed, quietSince := r.clients.dialed.Load(), time.Now()
	for pass := 0; time.Now().Before(end) && (pass < settleReads || time.Since(quietSince) < settleQuiet); pass++ {
		began := time.Now()
		err := r.eachOf(ctx, r.share(r.Objects), func(ctx context.Context, o *object, _ load.Job) error {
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
