package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// A loader has committed once to every object, and is ready to offer a load: a job, or a fleet of them.
type loader interface {
	offer(context.Context, offer) (*load.Report, error)
	// finish returns the heads that were acknowledged.
	finish() ([]head, error)
}

// An offer is a rate for some time.
type offer struct {
	Rate   float64
	Window load.Window
}

// measure starts a system, offers it each rate, and checks what it has stored.
func measure(ctx context.Context, c *cluster, s system, rates []float64) (reports []*load.Report, err error) {
	if err := s.product.start(ctx, c); err != nil {
		return nil, err
	}
	connected, err := s.product.connect(ctx, c.location)
	if err != nil {
		return nil, err
	}
	var l loader
	if s.front != nil {
		l, err = startFleet(ctx, c, s.front)
	} else {
		l, err = newJob(ctx, share{Of: 1}, func(context.Context, int) (committer, error) { return connected, nil })
	}
	if err != nil {
		return nil, err
	}

	for _, rate := range rates {
		const notice = 100 * time.Millisecond // A fleet's parts hear of the window within this time.
		w := load.Window{From: time.Now().Add(notice + load.Warmup), Duration: *duration, Warmup: load.Warmup, Interval: time.Second}
		cost := make(chan *load.Cost, 1)
		go func() { cost <- load.Processes(c.pids...).Measure(ctx, w) }()
		report, err := l.offer(ctx, offer{rate, w})
		if err != nil {
			return nil, err
		}
		report.Server, report.ServerScope = <-cost, load.ScopeProcesses
		report.Derive()
		if reports = append(reports, report); report.Unknown > 0 {
			return reports, ctx.Err() // Without an answer to every call, there is nothing to compare the store with.
		}
	}

	heads, err := l.finish()
	if err != nil {
		return nil, err
	}
	for _, report := range reports {
		report.HeadsChecked = len(heads)
	}
	return reports, checkStore(ctx, connected, heads)
}

// checkStore compares what the peer holds with what it acknowledged.
func checkStore(ctx context.Context, s store, heads []head) error {
	var commits int64
	for _, h := range heads {
		commits += h.Version
	}
	if records, err := s.countRecords(ctx); err != nil || records != commits {
		return errors.Join(err, fmt.Errorf("%d commits were acknowledged, and %d records were found", commits, records))
	}
	return load.Each(ctx, len(heads), 512, func(ctx context.Context, at load.Job) error {
		want := heads[at.Object]
		version, contents, err := s.get(ctx, at.Object)
		if err == nil && (version != want.Version || sha256.Sum256(contents) != want.Digest) {
			return fmt.Errorf("object %d does not hold its acknowledged version %d", at.Object, want.Version)
		}
		return err
	})
}
