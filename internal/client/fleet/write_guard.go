package fleet

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// listingLasts is how many times as long as it took a listing of the reports serves, so that a loop of writes spends little of its
// time on listings. It misses only an agent that has first started since, just as any check misses one that starts after the commit.
const listingLasts, maxListingAge = 10, time.Minute

// WriteGuard makes the check of old agents (old_agents.go) for a client's single writes. Those that come during one check share the next.
// The zero value is ready.
type WriteGuard struct {
	mu      sync.Mutex
	running bool
	next    *guardRound

	// These belong to the goroutine that runs the rounds.
	listed      reportIndex
	listedUntil time.Duration
}

// guardRound is one check. It is cancelled once no write waits for it.
type guardRound struct {
	ctx     context.Context
	cancel  context.CancelFunc
	fleet   Fleet
	objects map[string]bool
	waiters []host.Signal
	waiting int

	// These are set before the waiters are notified.
	refused []Appliance
	err     error
}

// Check returns ErrOldAgent unless an object's agents may be sent an envelope.
func (g *WriteGuard) Check(ctx context.Context, f Fleet, object string) error {
	ended := f.Runtime.NewSignal()
	round := g.join(f, object, ended)
	defer g.leave(round)
	if !ended.Wait(ctx, host.Forever) {
		return fmt.Errorf("asking what the object's agents understand: %w", context.Cause(ctx))
	}
	if round.err != nil {
		return fmt.Errorf("asking what the object's agents understand: %w", round.err)
	}
	own := slices.Collect(filter(slices.Values(round.refused), func(a Appliance) bool { return a.Object == object }))
	if len(own) > 0 {
		return refusalOf(own)
	}
	return nil
}

func (g *WriteGuard) join(f Fleet, object string, ended host.Signal) *guardRound {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.next == nil {
		g.next = &guardRound{fleet: f, objects: map[string]bool{}}
		g.next.ctx, g.next.cancel = context.WithCancel(context.Background())
	}
	round := g.next
	round.objects[object] = true
	round.waiters = append(round.waiters, ended)
	round.waiting++
	if !g.running {
		g.running = true
		f.Runtime.Go(g.run)
	}
	return round
}

func (g *WriteGuard) leave(round *guardRound) {
	g.mu.Lock()
	defer g.mu.Unlock()
	round.waiting--
	if round.waiting > 0 {
		return
	}
	round.cancel()
	if g.next == round {
		g.next = nil
	}
}

func (g *WriteGuard) run() {
	for round := g.take(); round != nil; round = g.take() {
		round.refused, round.err = g.findRefused(round.ctx, round.fleet, slices.Sorted(maps.Keys(round.objects)))
		for _, waiter := range round.waiters {
			waiter.Notify()
		}
	}
}

// take returns the next round, which no write joins afterwards, or nil.
func (g *WriteGuard) take() *guardRound {
	g.mu.Lock()
	defer g.mu.Unlock()
	round := g.next
	g.next, g.running = nil, round != nil
	return round
}

// findRefused refuses nobody by an earlier listing, since an agent that has been upgraded has a later report.
func (g *WriteGuard) findRefused(ctx context.Context, f Fleet, objects []string) ([]Appliance, error) {
	if f.Runtime.Elapsed() < g.listedUntil {
		refused, err := f.refusedAmong(ctx, g.listed, objects)
		if len(refused) == 0 {
			return nil, err
		}
	}
	began := f.Runtime.Elapsed()
	listed, err := f.listReports(ctx, reportIndex{}, func(Head) {}, nil)
	if err != nil {
		return nil, err
	}
	now := f.Runtime.Elapsed()
	g.listed, g.listedUntil = listed, now+min(listingLasts*(now-began), maxListingAge)
	return f.refusedAmong(ctx, listed, objects)
}

func (f Fleet) refusedAmong(ctx context.Context, listed reportIndex, objects []string) ([]Appliance, error) {
	heads := make([]wanted, len(objects))
	for i, object := range objects {
		heads[i] = wanted{object: object, version: math.MaxInt64} // This stands for the version that is still to come.
	}
	var old []Appliance
	err := (&inquiry{Fleet: f}).describeAll(ctx, Survey{Each: collectOld(&old)}, heads, listed, false, nil)
	if err != nil {
		return nil, err
	}
	return f.refusedOf(ctx, old)
}
