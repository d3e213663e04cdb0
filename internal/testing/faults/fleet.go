package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// FleetConfig describes the appliances of one process. No other process writes their objects,
// so each can settle and audit its own.
type FleetConfig struct {
	Profile  string // an admin's, with the CA's key
	Record   string // the file to create
	StateDir string // gets a directory for each appliance, until the end
	Prefix   string // of the objects; new to the cluster
	// First and Clients number the appliances.
	First, Clients int
	Seed           uint64
	// Mixed makes every kind of call. Otherwise each appliance commits 1 KiB at a time in one session.
	Mixed bool
	// Replays sends some old changes again, between those commits.
	Replays bool
	// TLSOnly keeps every appliance from using datagrams.
	TLSOnly bool
	// Watching has each appliance watch its object.
	Watching bool
	// Victims are the ones that a storm hits.
	Victims bool
	// Timeout limits one call, and Patience the start and the finish.
	Timeout, Patience time.Duration
	// AtOnce is how many appliances the start and the finish serve at a time. With 0 it is mostAtOnce.
	AtOnce int
	// Aliases are addresses to dial in place of others.
	Aliases map[string]string
}

// fleet runs appliances, and records all that they send and get back.
type fleet struct {
	FleetConfig
	admin      *profile.Profile
	record     *check.File
	witness    *check.Witness
	appliances []*appliance

	rate    atomic.Uint64 // calls a second, as the bits of a float
	rollout atomic.Pointer[ledgerlock.ID]
	// ctx ends the appliances' processes. working ends earlier: it lets their calls finish.
	ctx, working context.Context
	stopWork     context.CancelFunc
	tasks        sync.WaitGroup
	stopAbuse    func()

	mu        sync.Mutex
	unsettled map[check.Pending]bool
	faults    Tally
	returns   []int64 // when each appliance was back, after powerOn
	failure   error
}

// Tally counts faults by name.
type Tally map[string]int

const mostAtOnce = 128

// startFleet returns once every appliance has a session.
func startFleet(ctx context.Context, config FleetConfig) (f *fleet, err error) {
	f = &fleet{FleetConfig: config, ctx: ctx, unsettled: map[check.Pending]bool{}, faults: Tally{}, stopAbuse: func() {}}
	if f.admin, err = profile.Load(f.Profile); err != nil {
		return nil, err
	}
	if f.record, err = check.Create(config.Record); err != nil {
		return nil, err
	}
	f.witness = newWitness(f, f.admin)
	f.working, f.stopWork = context.WithCancel(ctx)
	for i := range f.Clients {
		f.appliances = append(f.appliances, newAppliance(f, uint32(f.First+i)))
	}
	if err := inParallel(ctx, f.Patience, f.AtOnce, f.appliances, (*appliance).install); err != nil {
		return nil, errors.Join(err, f.close())
	}
	f.tasks.Go(f.pace)
	return f, nil
}

func newWitness(r check.Recorder, admin *profile.Profile) *check.Witness {
	return &check.Witness{Recorder: r, Proofs: check.NewProofs(admin.Credentials.CA.Certificate), Now: now}
}

// now is the clock of records. Processes share it, so it is the wall clock.
func now() int64 { return time.Now().UnixNano() }

func inParallel[T any](ctx context.Context, patience time.Duration, atOnce int, items []T, do func(T, context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(atOnce, mostAtOnce))
	for _, item := range items {
		group.Go(func() error { return do(item, ctx) })
	}
	return group.Wait()
}

// Record writes an event, and keeps track of the IDs that have no verdict yet.
func (f *fleet) Record(e check.Event) {
	f.record.Record(e)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch id := (check.Pending{Object: e.Object, ID: e.ID}); {
	case e.Op == check.Offer:
		f.unsettled[id] = true
	case e.IsVerdict():
		delete(f.unsettled, id)
	}
}

// fail notes a problem that is not in the record, such as a state directory that can't be copied. It ignores nil.
func (f *fleet) fail(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failure == nil {
		f.failure = err
	}
}

func (f *fleet) failed() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.failure
}

func (f *fleet) setRate(perSecond float64) { f.rate.Store(math.Float64bits(perSecond)) }

// pace gives work to idle appliances, at Poisson arrivals.
func (f *fleet) pace() {
	random := rand.New(rand.NewPCG(f.Seed, math.MaxUint64-uint64(f.First)))
	for next := time.Now(); sleep(f.working, time.Until(next)); {
		rate := math.Float64frombits(f.rate.Load())
		if rate == 0 {
			next = time.Now().Add(10 * time.Millisecond)
			continue
		}
		next = next.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		for range 8 { // if this many are busy, the arrival is dropped, and the rate achieved shows it
			if f.appliances[random.IntN(len(f.appliances))].tryWork() {
				break
			}
		}
	}
}

// finish stops the load. With audit, it then has every appliance commit once more, which its watch must show,
// resolves what is in doubt, and reads every chain.
func (f *fleet) finish(audit bool) (Tally, error) {
	f.stopAbuse()
	f.stopWork()
	f.tasks.Wait()
	var err error
	if audit {
		if err = f.commitEverywhere(); err == nil && f.Watching {
			err = f.awaitNews()
		}
		err = errors.Join(err, f.audit())
	}
	return f.faults, errors.Join(err, f.failed(), f.close())
}

func (f *fleet) commitEverywhere() error {
	return inParallel(f.ctx, f.Patience, f.AtOnce, f.appliances, (*appliance).commitOnce)
}

func (f *fleet) audit() error {
	library, err := ledgerlock.New(f.admin, ledgerlock.WithStateDir(filepath.Join(f.stateDir(), "auditor")), f.dialer(new(link), f.TLSOnly))
	if err != nil {
		return err
	}
	defer library.Close()
	auditor := f.witness.Client(auditorNumber, library)
	f.mu.Lock() // The watches still record.
	unsettled := slices.Collect(maps.Keys(f.unsettled))
	f.mu.Unlock()
	// What these calls fail to do is in the record, for the checker to report.
	_ = inParallel(f.ctx, f.Patience, f.AtOnce, unsettled, func(p check.Pending, ctx context.Context) error {
		_, _ = auditor.Resolve(ctx, p.Object, p.ID)
		return nil
	})
	// Reading back contents takes a round trip for each version, and a steady load makes millions.
	readBack := ledgerlock.Version(1)
	if f.Mixed {
		readBack = 500
	}
	var objects []string
	for _, a := range f.appliances {
		objects = append(objects, a.object)
	}
	for i := 0; f.Mixed && i < sharedObjects; i++ {
		objects = append(objects, f.shared(i))
	}
	return inParallel(f.ctx, f.Patience, f.AtOnce, objects, func(object string, ctx context.Context) error {
		if err := auditor.Audit(ctx, object, readBack); err != nil {
			return fmt.Errorf("auditing %q: %w", object, err)
		}
		return nil
	})
}

const (
	auditorNumber = math.MaxUint32
	sharedObjects = 4
)

func (f *fleet) sharedPrefix() string { return fmt.Sprintf("%s%d/shared/", f.Prefix, f.First) }

func (f *fleet) shared(i int) string { return fmt.Sprint(f.sharedPrefix(), i) }

func (f *fleet) stateDir() string { return filepath.Join(f.StateDir, fmt.Sprint("fleet-", f.First)) }

func (f *fleet) close() error {
	for _, a := range f.appliances {
		a.halt()
	}
	return errors.Join(f.record.Close(), os.RemoveAll(f.stateDir()))
}
