package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// snapshot is a copy of an appliance's disk.
type snapshot struct {
	dir string
	memory
}

// clientFaults are what happens to appliances. Each is over when it returns.
var clientFaults = []struct {
	name string
	do   func(*appliance, *rand.Rand) error
}{
	{"client crashed", func(a *appliance, r *rand.Rand) error { return a.reboot(r, func() error { return nil }) }},
	{"client lost its intent", func(a *appliance, r *rand.Rand) error { return a.reboot(r, a.loseIntent) }},
	{"client corrupted", func(a *appliance, r *rand.Rand) error {
		return a.reboot(r, func() error { return corrupt(r, a.dir) })
	}},
	{"client restored", (*appliance).restore},
	{"client cloned", (*appliance).clone},
	{"client link", func(*appliance, *rand.Rand) error { return nil }},
}

// abuse gives the appliances faults, a mean gap apart, until stopAbuse. Each begins with bad
// weather, so that it finds a request in doubt.
func (f *fleet) abuse(gap time.Duration) {
	ctx, cancel := context.WithCancel(f.working)
	var running sync.WaitGroup
	var victims sync.Map
	f.stopAbuse = func() {
		cancel()
		running.Wait()
	}
	running.Go(func() {
		random := rand.New(rand.NewPCG(^f.Seed, uint64(f.First)))
		for sleep(ctx, time.Duration(random.ExpFloat64()*float64(gap))) {
			a, fault := f.appliances[random.IntN(len(f.appliances))], clientFaults[random.IntN(len(clientFaults))]
			r := rand.New(rand.NewPCG(random.Uint64(), 0))
			if _, taken := victims.LoadOrStore(a, true); taken {
				continue
			}
			f.faults[fault.name]++
			running.Go(func() {
				defer victims.Delete(a)
				l := a.process.Load().link
				l.set(anyWeather(r), anyWeather(r))
				sleep(ctx, between(r, 0, 600*time.Millisecond))
				if err := fault.do(a, r); err != nil {
					f.fail(fmt.Errorf("%s, number %d: %w", fault.name, a.number, err))
				}
				if l == a.process.Load().link {
					l.heal(r.IntN(4) == 0)
				}
			})
		}
	})
}

func anyWeather(r *rand.Rand) weather {
	return []weather{{}, {Cut: true}, {Delay: between(r, 0, 300*time.Millisecond)}, {Loss: 0.2}}[r.IntN(4)]
}

func between(r *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)+1))
}

// reboot kills the process, changes its disk and starts another. What the old one had sent is
// released just then, to race with its successor.
func (a *appliance) reboot(r *rand.Rand, edit func() error) error {
	old := a.process.Load()
	a.halt()
	time.AfterFunc(between(r, 0, 20*time.Millisecond), func() { old.link.heal(false) })
	err := edit()
	if err == nil {
		err = a.boot()
	}
	a.fleet.tasks.Go(func() {
		defer a.busy.Unlock()
		a.settle(a.fleet.working)
	})
	return err
}

// loseIntent forgets the pending change's ID, and all that the library knew.
func (a *appliance) loseIntent() error {
	if a.pending != nil {
		a.pending.ID = ledgerlock.ID{}
	}
	return os.RemoveAll(a.dir)
}

func (m memory) copy() memory {
	if m.pending != nil {
		m.pending = &change{Change: m.pending.Change, since: m.pending.since}
	}
	return m
}

// snapshot copies the disk of an appliance that is halted.
func (a *appliance) snapshot(suffix string) (*snapshot, error) {
	s := &snapshot{a.dir + suffix, a.copy()}
	return s, replaceDir(a.dir, s.dir)
}

func replaceDir(from, to string) error {
	if err := errors.Join(os.MkdirAll(from, 0o700), os.RemoveAll(to)); err != nil {
		return err
	}
	return local.CopyDir(from, to)
}

// restore goes back to the saved snapshot. If there is none, and now and then anyway, it saves one.
func (a *appliance) restore(r *rand.Rand) error {
	return a.reboot(r, func() error {
		if a.saved == nil || r.IntN(4) == 0 {
			return a.saveDisk()
		}
		return a.restoreDisk()
	})
}

func (a *appliance) saveDisk() (err error) {
	a.saved, err = a.snapshot(".saved")
	return err
}

func (a *appliance) restoreDisk() error {
	a.memory = a.saved.copy()
	return replaceDir(a.saved.dir, a.dir)
}

// clone runs a copy of the appliance beside it for a while.
func (a *appliance) clone(r *rand.Rand) error {
	var s *snapshot
	if err := a.reboot(r, func() (err error) {
		s, err = a.snapshot(".clone")
		return err
	}); err != nil {
		return err
	}
	twin := newAppliance(a.fleet, a.number)
	twin.profile, twin.dir, twin.memory, twin.random = a.profile, s.dir, s.memory, r
	if err := twin.boot(); err != nil {
		return err
	}
	defer twin.halt()
	p := twin.process.Load()
	for time.AfterFunc(between(r, 0, time.Second), p.kill); sleep(p.ctx, time.Millisecond); {
		twin.work()
	}
	return nil
}
