package agent

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// reportDue is how long news may take to reach the report before the agent says that it is late.
const reportDue = 2 * time.Second

// showArrears tells the nodes while the report lacks news, whether its commit has failed or still waits.
// Otherwise the agent's heartbeats would vouch for the old report.
func (r *reporter) showArrears(ctx context.Context) {
	stop := func() {}
	defer func() { stop() }()
	show := func(owes bool) {
		stop()
		r.follower.owesReport.Store(owes)
		stop = r.watchMarker(ctx)
	}
	for r.awaitOwing(ctx, true) {
		due, cancel := context.WithTimeout(ctx, reportDue)
		inTime := r.awaitOwing(due, false)
		if cancel(); !inTime && ctx.Err() == nil {
			if show(true); r.awaitOwing(ctx, false) {
				show(false)
			}
		}
	}
}

// awaitOwing waits until the reporter owes news, or owes none. It returns false if ctx ends first.
func (r *reporter) awaitOwing(ctx context.Context, wanted bool) bool {
	for ctx.Err() == nil {
		r.mu.Lock()
		owes := r.owes()
		r.mu.Unlock()
		if owes == wanted {
			return true
		}
		select {
		case <-r.changed:
		case <-ctx.Done():
		}
	}
	return false
}

// watchMarker sends a watch now, since each says whether the agent is late, and needs no room. It lasts until the other watches have been renewed.
func (r *reporter) watchMarker(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithTimeout(ctx, r.Heartbeat+contactTimeout)
	var watching sync.WaitGroup
	watching.Go(func() {
		marker := fleet.ReportMarker(r.Report, r.Object)
		for _, err := range r.follower.client.Load().Watch(ctx, marker, ledgerlock.Head{}, ledgerlock.OnlyNewest(), ledgerlock.WithoutContents(), ledgerlock.WithHeartbeat(r.Heartbeat)) {
			if err != nil { // The next heartbeat says the same.
				return
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}
