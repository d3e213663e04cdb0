package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// collection keeps history for a third of the run, and contents for a moment, while the appliances replay requests
// of every age. Once the disks have levelled off, the storm of partition-storm hits that store.
func collection(r *run) {
	history := max(r.Duration/3, 10*time.Second)
	r.admin.record.Record(retainedFrom(time.Now(), history))
	r.must(retain(r.ctx, r.admin.library.Admin(), history))
	r.say("history stays for %v", history)
	r.Rate *= float64(r.Clients) / (float64(r.Clients-r.victims) + quietPace*float64(r.victims))
	r.setRate(r.Rate)
	ctx, stop := context.WithCancel(r.ctx)
	var measuring sync.WaitGroup
	measuring.Go(func() {
		for sleep(ctx, history/5) {
			data := r.cluster.DataDir(r.cluster.Nodes()[0])
			r.say("the first node's disk: %d MiB of stores, %d MiB of log", sizeOf(filepath.Join(data, "store"))>>20, sizeOf(filepath.Join(data, "log"))>>20)
		}
	})
	defer measuring.Wait()
	defer stop()

	from := now()
	r.wait(history)
	r.latency("before collection", from, now(), everyone)
	from = now()
	r.wait(max(r.Duration-history, history/4))
	r.latency("with collection", from, now(), everyone)
	r.floorsHaveRisen()
	r.Duration = min(history/3, 2*time.Minute) // an ID that is in doubt for longer than the retention has no verdict
	partitionStorm(r)
}

// collectionUnderFire keeps history for less time than an appliance's snapshot, or a node's, may be old.
func collectionUnderFire(r *run) {
	history := max(r.Duration/12, time.Second)
	r.admin.record.Record(retainedFrom(time.Now(), history))
	r.must(retain(r.ctx, r.admin.library.Admin(), history))
	r.chaos(false)
	r.floorsHaveRisen()
}

func (r *run) floorsHaveRisen() {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	for {
		status, err := r.admin.library.Admin().Retention(ctx)
		for i := 0; err == nil && i < len(status.Shards); i++ {
			if status.Shards[i].Floor.IsZero() {
				err = fmt.Errorf("a shard's floor has not risen within %v", r.Bound)
			}
		}
		if err == nil || !sleep(ctx, 100*time.Millisecond) {
			r.must(err)
			return
		}
	}
}

// quietPace is that of the storm's victims. A busy client's state directory takes up to 1 MiB, and one machine has them all.
const quietPace = 1.0 / 40

func (f *fleet) busyness() float64 {
	if f.Replays && f.Victims {
		return quietPace
	}
	return 1
}

// retain keeps history for a time, and contents for a moment.
func retain(ctx context.Context, client *admin.Client, history time.Duration) error {
	_, err := client.SetRetention(ctx, func(r *admin.Retention) {
		*r = admin.Retention{Contents: min(history, 10*time.Second), History: history}
	})
	return err
}

// retainedFrom tells the checker of a retention that is set no earlier than at.
func retainedFrom(at time.Time, history time.Duration) check.Event {
	return check.RetainedFrom(at.UnixNano(), at, history.Truncate(time.Millisecond), 101)
}

// replayEvery is the number of calls for each that is a replay.
const replayEvery = 20

// remember keeps a change that has committed, so that those kept are of every age.
func (a *appliance) remember(c check.Change) {
	a.commits++
	if at := a.random.IntN(max(a.commits, len(a.done))); at < len(a.done) {
		a.done[at] = c
	}
}

// replay seals an old change again, on the current head and in the live session. Only its record, or the floor, keeps it from committing.
// It asks until it has an answer, as the appliance does about any change.
func (a *appliance) replay() {
	old, session := a.done[a.random.IntN(len(a.done))], a.session
	if old.Object == "" || session == nil {
		return
	}
	name := ""
	for life := a.process.Load().ctx; name == ""; {
		a.call(func(ctx context.Context) {
			switch v, err := session.Commit(ctx, session.Head(), old); {
			case v.Outcome == ledgerlock.Committed:
				name = "replays that got their receipt"
			case errors.Is(v.Cause, ledgerlock.ErrTooOld):
				name = "replays that were too old"
			case err != nil || v.Outcome != ledgerlock.Unknown || life.Err() != nil || !sleep(a.fleet.working, 10*time.Millisecond):
				name = "replays with neither answer"
			}
		})
	}
	a.fleet.mu.Lock()
	defer a.fleet.mu.Unlock()
	a.fleet.faults[name]++
}
