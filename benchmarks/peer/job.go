package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/bench/load"
)

const (
	objects      = 60_000
	contentsSize = 1024
	// fence is the writer generation that every object has.
	fence = 7
)

// A change is the peers' form of a transaction: the contents become the object's next version only
// if the head and fence are the expected ones and the ID has no record. The record is stored with them.
type change struct {
	object   int
	expected head
	fence    int64
	id       [16]byte
	digest   [sha256.Size]byte
	contents []byte
}

type head struct {
	version int64
	// position is the store's own name for the version, if it doesn't compare versions.
	position uint64
	digest   [sha256.Size]byte
}

var errRefused = errors.New("the change was refused")

// A store is a connected peer. Its objects start at version 0.
type store interface {
	// commit returns errRefused if a condition did not hold.
	commit(context.Context, *change) (position uint64, err error)
	get(ctx context.Context, object int) (version int64, contents []byte, err error)
	countRecords(context.Context) (int64, error)
	checksFence() bool
}

type job struct {
	store store
	heads []head // as acknowledged
}

func (j *job) next(at load.Job) *change {
	c := &change{object: at.Object, expected: j.heads[at.Object], fence: fence}
	c.id = [16]byte(at.Contents(len(c.id)))
	c.contents = at.Contents(contentsSize)
	c.digest = sha256.Sum256(c.contents)
	return c
}

func (j *job) commit(ctx context.Context, c *change) error {
	position, err := j.store.commit(ctx, c)
	if err == nil {
		j.heads[c.object] = head{c.expected.version + 1, position, c.digest}
	}
	return err
}

// checkConditions makes sure that the peer does the whole job.
func (j *job) checkConditions(ctx context.Context) error {
	at := load.Job{Scratch: load.NewScratch()}
	done := j.next(at)
	if err := j.commit(ctx, done); err != nil {
		return err
	}
	flaws := map[string]func(*change){
		"an old head": func(c *change) { c.expected = done.expected },
		"a used ID":   func(c *change) { c.id = done.id },
	}
	if j.store.checksFence() {
		flaws["an old fence"] = func(c *change) { c.fence-- }
	}
	for flaw, spoil := range flaws {
		c := j.next(at)
		spoil(c)
		if err := j.commit(ctx, c); !errors.Is(err, errRefused) {
			return errors.Join(fmt.Errorf("a change with %s was not refused", flaw), err)
		}
	}
	return nil
}

// checkStore compares what the peer holds with what it acknowledged.
func (j *job) checkStore(ctx context.Context) error {
	var commits int64
	for _, h := range j.heads {
		commits += h.version
	}
	if records, err := j.store.countRecords(ctx); err != nil || records != commits {
		return errors.Join(err, fmt.Errorf("%d commits were acknowledged, and %d records were found", commits, records))
	}
	return load.Each(ctx, objects, 512, func(ctx context.Context, at load.Job) error {
		want := j.heads[at.Object]
		version, contents, err := j.store.get(ctx, at.Object)
		if err == nil && (version != want.version || sha256.Sum256(contents) != want.digest) {
			return fmt.Errorf("object %d does not hold its acknowledged version %d", at.Object, want.version)
		}
		return err
	})
}

func measure(ctx context.Context, s store, pids []int, rate float64, inFlight int, duration time.Duration) (*load.Report, error) {
	j := &job{s, make([]head, objects)}
	commit := func(ctx context.Context, at load.Job) error { return j.commit(ctx, j.next(at)) }
	if err := load.Each(ctx, objects, 1024, commit); err != nil {
		return nil, fmt.Errorf("creating the objects: %w", err)
	}
	if err := j.checkConditions(ctx); err != nil {
		return nil, err
	}

	w := load.Window{From: time.Now().Add(load.Warmup), Duration: duration, Warmup: load.Warmup, Interval: time.Second}
	report := &load.Report{Offered: rate, Objects: objects, From: w.From, Seconds: duration.Seconds(), ServerScope: load.ScopeProcesses}
	var meters sync.WaitGroup
	meters.Go(func() { report.Server = load.Processes(pids...).Measure(ctx, w) })
	meters.Go(func() { report.Load = load.Self().Measure(ctx, w) })
	recorder := load.NewRecorder(w)
	load.Stream{Rate: rate, InFlight: inFlight, Objects: load.NewObjects(objects), Call: func(ctx context.Context, at load.Job) (load.Outcome, error) {
		switch err := commit(ctx, at); {
		case err == nil:
			return load.Done, nil
		case errors.Is(err, errRefused):
			return load.Wrong, err
		default:
			return load.Unknown, err
		}
	}}.Run(ctx, recorder)
	meters.Wait()
	report.Summary = recorder.Summary(false)
	report.Derive()

	// Without an answer to every call, there is nothing to compare the store with.
	if report.Unknown == 0 {
		if err := j.checkStore(ctx); err != nil {
			return nil, err
		}
		report.HeadsChecked = objects
	}
	return report, ctx.Err()
}

// whileBusy repeats a call for as long as the peer turns it away unread.
func whileBusy[T any](busy func(error) bool, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if !busy(err) {
			return result, err
		}
		time.Sleep(time.Millisecond)
	}
}
