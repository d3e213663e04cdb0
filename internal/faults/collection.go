package faults

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/check"
)

// collection keeps history for a third of the run, and contents for a moment, while the appliances replay requests
// of every age. Once the disks have levelled off, the storm of partition-storm hits that store.
func collection(r *run) {
	history := max(r.Duration/3, 10*time.Second)
	r.retain(admin.Retention{Contents: min(history, 10*time.Second), History: history})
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
	status, err := r.admin.library.Admin().Retention(r.ctx)
	for i := 0; r.must(err) && i < len(status.Shards); i++ {
		if status.Shards[i].Floor.IsZero() {
			err = errors.New("a shard's floor has not risen")
		}
	}
	r.must(err)
	r.Duration = min(history/3, 2*time.Minute) // an ID that is in doubt for longer than the retention has no verdict
	partitionStorm(r)
}

// quietPace is that of the storm's victims. A busy client's state directory takes up to 1 MiB, and one machine has them all.
const quietPace = 1.0 / 40

func (f *fleet) busyness() float64 {
	if f.Replays && f.Victims {
		return quietPace
	}
	return 1
}

// retain sets the cluster's retention, and tells the checker.
func (r *run) retain(retention admin.Retention) {
	at := time.Now()
	r.admin.record.Record(check.RetainedFrom(at.UnixNano(), at, retention.History.Truncate(time.Millisecond), 101))
	_, err := r.admin.library.Admin().SetRetention(r.ctx, func(old *admin.Retention) { *old = retention })
	r.must(err)
	r.say("history stays for %v, and contents for %v", retention.History, retention.Contents)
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
func (a *appliance) replay(ctx context.Context) {
	if old := a.done[a.random.IntN(len(a.done))]; old.Object != "" && a.session != nil {
		v, _ := a.session.Commit(ctx, a.session.Head(), old)
		name := "replays with no answer"
		if v.Outcome == ledgerlock.Committed {
			name = "replays that got their receipt"
		} else if errors.Is(v.Cause, ledgerlock.ErrTooOld) {
			name = "replays that were too old"
		}
		a.fleet.mu.Lock()
		defer a.fleet.mu.Unlock()
		a.fleet.faults[name]++
	}
}
