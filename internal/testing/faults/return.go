package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// fleetReturn is an outage of everything, after which two of three sites come back, and then every appliance at once.
// No process remembers anything that is not on its disk. The third site returns last.
func fleetReturn(r *run) {
	c := r.cluster
	r.quiet(r.Duration / 4)
	r.tell(order{Do: doubt})
	r.wait(doubtTime)
	r.inject("outage", "every appliance and machine")
	r.tell(order{Do: powerOff})
	lost := c.firstSite
	left := slices.DeleteFunc(c.Nodes(), func(name string) bool { return slices.Contains(lost, name) })
	r.must(errors.Join(each(lost, c.PowerOff), each(left, c.Kill), each(left, c.start)))
	r.awaitStatus("serve without a site", func(s *admin.Status) bool {
		return !slices.ContainsFunc(s.Shards, func(shard admin.ShardStatus) bool { return !shard.Serving })
	})
	r.rotate(false)
	r.rotate(false)

	stopAsking, cost := r.keepAskingForStatus(), r.measureCost()
	on := r.inject("appliances powered on", r.Clients)
	r.admin.calm(on)
	var rotating sync.WaitGroup
	rotating.Go(func() {
		r.wait(r.Duration / 8)
		r.rotate(false)
	})
	r.tell(order{Do: powerOn})
	rotating.Wait()
	stopAsking()
	r.noteReturns("time to a verified head and every pending verdict", on, patience+r.Bound)
	cost("the return", r.Clients)
	r.latencyOfNew("commits of those that were back, meanwhile", on, now())
	r.checkMemory()

	cost = r.measureCost()
	back := r.inject("site returned", lost)
	r.must(each(lost, c.start))
	r.recovery()
	r.awaitSpread(back)
	cost("spreading out", r.Clients)
	r.slowestSecond("everyone, in their worst second since the site returned", back, now(), everyone)
	for _, node := range c.Nodes() {
		if strings.Contains(c.Log(node), "too many open files") {
			r.fail(fmt.Errorf("%s ran out of files", node))
		}
	}
}

// powerOff leaves the appliance busy until powerOn.
func (a *appliance) powerOff() error {
	a.halt()
	a.process.Load().link.heal(true)
	if a.pending != nil {
		a.pending.resend = nil
	}
	return nil
}

// powerOn returns once the appliance has a verdict for its pending change, and a verified head.
func (a *appliance) powerOn() error {
	defer a.busy.Unlock()
	if err := a.boot(); err != nil {
		return err
	}
	return a.catchUp()
}

// catchUp is powerOn for an appliance that runs, and is busy.
func (a *appliance) catchUp() error {
	ctx, cancel := context.WithTimeout(a.fleet.working, a.fleet.Patience)
	defer cancel()
	p := a.process.Load()
	p.caughtUp = progress{began: now()}
	for a.pending != nil && a.pending.ID != (ledgerlock.ID{}) && ctx.Err() == nil {
		a.call(a.pursue)
		p.caughtUp.verdict = now()
	}
	err := errors.New("no head has been read")
	for err != nil && ctx.Err() == nil {
		a.call(func(ctx context.Context) { _, err = a.client().Head(ctx, a.object) })
	}
	if err == nil {
		p.caughtUp.head, p.caughtUp.tried = now(), p.link.tried()
	}
	return err
}

// progress has the times of an appliance's return. Each is 0 if that step has not ended, or was not needed.
type progress struct {
	began, verdict, head int64
	tried                tries // It had made these by the end.
}

// awaitStatus fails the run unless the cluster comes to do something within the bound. It returns the status that showed it, or nil.
func (r *run) awaitStatus(what string, does func(*admin.Status) bool) *admin.Status {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	s, err := local.AwaitStatus(ctx, r.admin.library, does)
	if err != nil || !does(s) {
		r.fail(errors.Join(fmt.Errorf("the cluster did not %s within %v", what, r.Bound), err))
		return nil
	}
	return s
}

// keepAskingForStatus does what the status command does, each time on a new connection, until stop is called.
// The run fails if the cluster gives no answer in time.
func (r *run) keepAskingForStatus() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var asking sync.WaitGroup
	var waits []int64
	asking.Go(func() {
		for more := true; more; more = sleep(ctx, 250*time.Millisecond) {
			began := now()
			_, err := askForStatus(r.ctx, r.cluster.AdminProfile())
			r.must(err)
			waits = append(waits, now()-began)
		}
	})
	return func() {
		cancel()
		asking.Wait()
		r.note("status, on a new connection", "%d answers, %s", len(waits), percentiles(waits))
	}
}

// askForStatus does so on a new connection.
func askForStatus(ctx context.Context, p *ledgerlock.Profile) (*admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, usualTimeout)
	defer cancel()
	client, err := ledgerlock.New(p)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	status, err := client.Admin().Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("status got no answer: %w", err)
	}
	return status, nil
}

// memoryBudget is what docs/scale.md tells operators to allow for a node.
func memoryBudget(connections int) uint64 { return 1<<30 + 30<<10*uint64(connections) }

// checkMemory fails the run if a node is over its budget.
func (r *run) checkMemory() {
	var largest admin.NodeStatus
	for _, n := range r.nodeStatus() {
		if n.MemoryBytes > memoryBudget(n.Connections) {
			r.fail(fmt.Errorf("%s holds %d MiB with %d connections", n.Name, n.MemoryBytes>>20, n.Connections))
		}
		if n.MemoryBytes > largest.MemoryBytes {
			largest = n
		}
	}
	r.note("the largest node", "%d MiB, with %d connections", largest.MemoryBytes>>20, largest.Connections)
}

// spreadOut reports whether the emptiest node has nearly three quarters as many connections as the fullest.
func spreadOut(fewest, most int) bool {
	const negligible = 200
	return fewest+negligible >= most*3/4
}

func (r *run) awaitSpread(since int64) {
	var fewest, most int
	r.awaitStatus("spread its connections out", func(s *admin.Status) bool {
		fewest, most = math.MaxInt, 0
		for _, n := range s.Nodes {
			fewest, most = min(fewest, n.Connections), max(most, n.Connections)
		}
		return spreadOut(fewest, most)
	})
	r.note("connections of a node", "%d to %d, %v after the site returned", fewest, most, time.Duration(now()-since).Round(time.Millisecond))
}
