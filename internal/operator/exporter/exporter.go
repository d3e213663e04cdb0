// Package exporter counts a fleet again and again, and serves the last count to Prometheus. It is an ordinary client,
// which an operator's profile suffices for. A scrape asks the cluster nothing, so it takes no longer for a large fleet.
//
// It never serves a count as good that may be out of date: see [Exporter.Collect].
package exporter

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// listRate spreads the listing of a million appliances over 15 s. A failure may have to wait for two counts, a pause,
// and 45 s of Prometheus, so a lower rate would not page within two minutes. See journal/fleet-alerts.md.
const listRate = 200_000

// Cluster is all that the exporter asks of a client.
type Cluster interface {
	FleetStatus(ctx context.Context, q ledgerlock.FleetQuery, each func(ledgerlock.Appliance)) error
	RefreshLabels(ctx context.Context, last *ledgerlock.LabelDirectory) (*ledgerlock.LabelDirectory, error)
}

// Config is what to count, and how often.
type Config struct {
	Cluster Cluster
	Runtime host.Runtime
	Logger  *slog.Logger
	// Query has the Prefix, Match, Rate and Patience, which must not be 0.
	Query   ledgerlock.FleetQuery
	Labeler fleet.Labeler
	// Keys are the labels to count by. If there are none, the most common ones are.
	Keys []string
	// BehindAfter is how long after a commit an appliance that lacks it is long behind.
	BehindAfter time.Duration
	// Pause lies between two counts.
	Pause time.Duration
}

// Exporter is a prometheus.Collector. One goroutine counts, and any may collect.
type Exporter struct {
	Config
	memory ledgerlock.FleetMemory
	last   atomic.Pointer[result]
}

// result is what the exporter knows. Nothing in it changes.
type result struct {
	*census // This is the last count that succeeded, or nil.
	began   time.Time
	took    time.Duration
	// failed means that a count has failed since. labelsKnown means that the census has the labels of its time.
	failed, labelsKnown bool
}

// New returns an exporter that has yet to count.
func New(c Config) *Exporter {
	e := &Exporter{Config: c}
	e.last.Store(new(result))
	return e
}

// Run counts until the context ends.
func (e *Exporter) Run(ctx context.Context) {
	e.Count(ctx)
	for host.Sleep(ctx, e.Runtime, e.Pause) {
		e.Count(ctx)
	}
}

// Count counts once, and logs what has changed about the exporter's knowledge.
func (e *Exporter) Count(ctx context.Context) {
	last, next := *e.last.Load(), result{census: newCensus(), began: e.Runtime.Now()}
	started := e.Runtime.Elapsed()
	unlabelled, err := e.survey(ctx, next.census)
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		if !last.failed {
			e.Logger.Warn("cannot count the fleet, and will keep trying", "error", err)
		}
		last.failed = true
		e.last.Store(&last)
		return
	}
	next.bound()
	next.took, next.labelsKnown = e.Runtime.Elapsed()-started, unlabelled == nil
	if unlabelled != nil && (last.labelsKnown || last.census == nil) {
		e.Logger.Warn("cannot read the labels, and goes by the last that it had", "error", unlabelled)
	}
	if last.failed || last.census == nil {
		e.Logger.Info("counted the fleet", "appliances", next.all.size(), "took", next.took.Round(time.Millisecond))
	}
	e.last.Store(&next)
}

// survey fills a census in. A failure to read the labels does not end it, since failed appliances must page someone without those too.
func (e *Exporter) survey(ctx context.Context, c *census) (unlabelled, err error) {
	q, overdue, asked := e.Query, e.Runtime.Now().Add(-e.BehindAfter), false
	q.Memory, q.MaxRollouts, q.ListRate = &e.memory, maxRollouts, listRate
	q.Rollouts = func(recent []ledgerlock.BegunRollout) { c.rollouts = recent }
	err = e.Cluster.FleetStatus(ctx, q, func(a ledgerlock.Appliance) {
		if !asked { // By now the cluster has answered, so one that does not delays the news of that only once.
			asked, unlabelled = true, e.readLabels(ctx)
		}
		if a.Presence != fleet.Online && e.Labeler.Names.IsRevoked(a.Agent) {
			a.Presence = revoked
		}
		labels, _ := e.Labeler.Of(a)
		c.add(tallyOf(a, overdue), a.ID, labels, e.Keys)
	})
	return unlabelled, err
}

func (e *Exporter) readLabels(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, e.Query.Patience)
	defer cancel()
	names, err := e.Cluster.RefreshLabels(ctx, e.Labeler.Names)
	if err == nil {
		e.Labeler.Names = names
	}
	return err
}
