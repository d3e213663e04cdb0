package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// watchBound is the time in which every watch must be held by a node again.
const watchBound = 3 * time.Minute

// watchersReturn is an outage of every link, on nodes that the fleet's watches fill to nine tenths. The dead connections stay.
// Each appliance must then get its head and verdicts within the bound, and its watch back within watchBound.
func watchersReturn(r *run) {
	room := r.Clients*10/9/r.Nodes + 1
	r.limitClients(room)
	r.tell(order{Do: awaitWatches})
	r.quiet(r.Duration / 4)
	r.tell(order{Do: doubt})
	r.wait(doubtTime)
	r.inject("every link cut", fmt.Sprintf("%d appliances that watch, on %d nodes with room for %d each", r.Clients, r.Nodes, room))
	r.setRate(0)
	r.tell(order{Do: strand})
	r.rotate(false)
	r.rotate(false)
	r.wait(r.Duration)

	stopAsking, cost := r.keepAskingForStatus(), r.measureCost()
	healed := r.inject("links healed", r.Clients)
	r.tell(order{Do: comeBack})
	r.noteReturns("time to a verified head and every pending verdict", healed, r.Bound)
	cost("the return", r.Clients)

	cost, back := r.measureCost(), now()
	r.setRate(r.Rate)
	r.tell(order{Do: awaitWatches})
	r.noteReturns("time until a node held the watch", healed, watchBound)
	cost("the watches' return", r.Clients)
	stopAsking()
	r.latencyOfNew("commits meanwhile", back, now())
	r.checkMemory()
}

// noteReturns takes the times that the fleets have last reported, and fails the run unless each appliance has one within a bound.
func (r *run) noteReturns(label string, since int64, bound time.Duration) {
	if r.ctx.Err() != nil {
		return
	}
	waits := slices.Clone(r.returns)
	for i := range waits {
		waits[i] -= since
	}
	r.say("%d appliances are back", len(waits))
	r.note(label, "%d appliances, %s, so %.0f a second",
		len(waits), percentiles(waits), 0.99*float64(len(waits))/time.Duration(percentile(waits, 99)).Seconds())
	if len(waits) != r.Clients || time.Duration(slices.Max(waits)) > bound {
		r.fail(fmt.Errorf("%s: %d of %d appliances came, and the bound is %v: %s", label, len(waits), r.Clients, bound, percentiles(waits)))
	}
}

// watch follows the appliance's object, as an agent does, until its process ends.
func (a *appliance) watch(p *process, after ledgerlock.Version) {
	err := p.Watch(p.ctx, a.object, ledgerlock.Head{Version: after}, false, func(v ledgerlock.Value, err error) bool {
		p.watched.Store(uint64(v.Head().Version))
		return err == nil
	}, ledgerlock.OnTrouble(func(cause error) { p.trouble.Store(&cause) }))
	if p.ctx.Err() == nil {
		a.fleet.fail(errors.Join(fmt.Errorf("the watch of appliance %d has ended", a.number), err))
	}
}

// awaitEach returns once a condition has held for each appliance, or else says which lack it.
func (f *fleet) awaitEach(what string, patience time.Duration, holds func(*appliance) bool) error {
	ctx, cancel := context.WithTimeout(f.ctx, patience)
	defer cancel()
	left := slices.DeleteFunc(slices.Clone(f.appliances), holds)
	for len(left) > 0 && sleep(ctx, 100*time.Millisecond) {
		left = slices.DeleteFunc(left, holds)
	}
	if len(left) == 0 {
		return nil
	}
	err := fmt.Errorf("after %v, %d appliances lack %s, such as number %d", patience.Round(time.Second), len(left), what, left[0].number)
	if trouble := left[0].process.Load().trouble.Load(); trouble != nil {
		err = errors.Join(err, *trouble)
	}
	return err
}

// awaitWatches tells when each appliance got the lease or the live connection that holds its watch. It fails the fleet if one gets none.
func (f *fleet) awaitWatches(patience time.Duration, note func(a *appliance, since int64)) {
	f.fail(f.awaitEach("a node that holds their watch", patience, func(a *appliance) bool {
		since, connected := a.process.Load().link.heldSince()
		if connected {
			note(a, since)
		}
		return connected
	}))
}

// awaitNews returns once every watch has shown its appliance's last commit.
func (f *fleet) awaitNews() error {
	return f.awaitEach("their last commit in their watch", f.Patience, func(a *appliance) bool {
		a.busy.Lock()
		defer a.busy.Unlock()
		return a.process.Load().watched.Load() >= uint64(a.known)
	})
}
