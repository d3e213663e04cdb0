package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// A storm is one fault that hits many appliances at once.

// doubtTime is long enough for a request to reach its shard, if its link lets it.
const doubtTime = 200 * time.Millisecond

// hit does something to each appliance of a group, and returns when all that is done.
func (f *fleet) hit(g group, do func(*appliance) error) {
	var running sync.WaitGroup
	for _, a := range f.appliances {
		if g(a.number) {
			running.Go(func() {
				if err := do(a); err != nil {
					f.fail(fmt.Errorf("appliance %d: %w", a.number, err))
				}
			})
		}
	}
	running.Wait()
}

// cutOff leaves a request in doubt. Half lose only the reply. The others' requests are held too.
// An idle client would not send it without news of the keys, so it first asks for the fence, which brings those.
// It also mints the ID first, since NewID would wait for a node.
func (a *appliance) cutOff() error {
	a.call(func(ctx context.Context) { // The figures say how many are in doubt.
		p := a.process.Load()
		_, _ = p.fenceOf(ctx, a.object)
		if id, err := p.library.NewID(ctx); err == nil {
			p.spareID.Store(&id)
		}
	})
	a.process.Load().link.set(weather{Cut: a.dice().IntN(2) == 0}, weather{Cut: true})
	a.tryWork()
	return nil
}

// reconnect heals the link, and leaves its connections dead.
func (a *appliance) reconnect() error {
	a.process.Load().spareID.Store(nil)
	a.process.Load().link.heal(true)
	return nil
}

func (a *appliance) restartWithoutIntent() error { return a.reboot(a.dice(), a.loseIntent) }

// restartRestored goes back to the saved disk, and makes a change at once, so that it has to find out what it missed.
func (a *appliance) restartRestored() error {
	return a.reboot(a.dice(), func() error {
		err := a.restoreDisk()
		if a.pending == nil {
			a.begin()
		}
		return err
	})
}

// dice are for a storm, which doesn't hold the appliance.
func (a *appliance) dice() *rand.Rand {
	return rand.New(rand.NewPCG(^a.fleet.Seed, uint64(a.number)))
}

// tryWork starts a piece of work, unless the appliance is busy.
func (a *appliance) tryWork() bool {
	if !a.busy.TryLock() {
		return false
	}
	a.fleet.tasks.Go(func() {
		defer a.busy.Unlock()
		a.work()
	})
	return true
}
