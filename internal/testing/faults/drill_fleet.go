package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// Fleet runs one of some equal parts of the appliances, counted from 1, through the drill and its audit.
// It checks their record, and writes the digest. It sets the configuration's First, Clients and Replays.
// The load begins as soon as the sessions are open, so that the timetable finds it steady.
func (d *Drill) Fleet(ctx context.Context, part, parts int, config FleetConfig, digestPath string) error {
	if part < 1 || part > parts || parts > d.Appliances || !(d.Rate > 0) || config.Timeout <= 0 || config.Patience <= 0 {
		return errors.New("a fleet needs a part from 1 to N, an appliance or more for each, and a positive rate, timeout and patience")
	}
	config.First = d.Appliances * (part - 1) / parts
	config.Clients = d.Appliances*part/parts - config.First
	config.Replays = d.retains()
	if err := d.narrowProfile(&config, part); err != nil {
		return err
	}
	f, err := startFleet(ctx, config)
	if err != nil {
		return err
	}
	if ready := time.Since(d.Start); ready > d.Steps[0].At {
		err = fmt.Errorf("the appliances had their sessions only %v after the start, which is past the first step", ready.Round(time.Millisecond))
	} else {
		f.setRate(d.Rate * float64(f.Clients) / float64(d.Appliances))
		err = d.follow(ctx, func(s Step) error {
			if a := acts[s.Act]; a.storm != nil {
				a.storm(f, a.victims(d))
			} else if s.Act == actRetain {
				f.Record(retainedFrom(d.Start.Add(s.At), s.History))
			}
			return nil
		})
	}
	firstFault := d.Steps[slices.IndexFunc(d.Steps, func(s Step) bool { return !acts[s.Act].harmless })]
	f.Record(check.Event{Op: check.Calm, Start: d.Start.UnixNano(), End: d.time(firstFault)})
	f.Record(check.Event{Op: check.Calm, Start: d.time(d.Steps[len(d.Steps)-1]), End: check.Forever})
	tally, finishing := f.finish(err == nil)
	return d.digest(config, digestPath, tally, errors.Join(err, finishing))
}

// narrowProfile gives a part its turn of the nodes' addresses, as a site has those of the nodes near it.
func (d *Drill) narrowProfile(config *FleetConfig, part int) error {
	p, err := profile.Load(config.Profile)
	if err != nil || d.Entries <= 0 || d.Entries >= len(p.Addresses) {
		return err
	}
	p.Addresses = slices.Concat(p.Addresses, p.Addresses)[(part-1)*d.Entries%len(p.Addresses):][:d.Entries]
	issuer, err := p.Issuer()
	if err != nil {
		return err
	}
	p.CAKey = issuer.Key // since the copy is not beside the key's file
	config.Profile = config.Record + ".toml"
	return os.WriteFile(config.Profile, p.Marshal(), 0o600)
}

// A drill's admin looks at the cluster every second, or less often at a large one: a status costs the node that
// gathers it two messages for each other node.
const statusEvery, statusPerNode = time.Second, 10 * time.Millisecond

// Admin rotates the keys where the timetable says so, and records which are reported retired.
// It tells of the cluster's problems as they change, and of the nodes' costs at each step.
func (d *Drill) Admin(ctx context.Context, profilePath, recordPath, digestPath string, out io.Writer) error {
	p, err := profile.Load(profilePath)
	if err != nil {
		return err
	}
	library, err := ledgerlock.New(p)
	if err != nil {
		return err
	}
	defer library.Close()
	record, err := check.Create(recordPath)
	if err != nil {
		return err
	}
	a := &drillAdmin{Drill: d, admin: library.Admin(), client: newWitness(record, p).Client(auditorNumber, library), out: out}
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { a.watch(watching) })
	var failures error
	err = d.follow(ctx, func(s Step) error {
		if err := errors.Join(a.expectSlow(s), a.step(ctx, s)); err != nil { // the other machines go on, so this one does too
			failures = errors.Join(failures, fmt.Errorf("%v: %w", s, err))
		}
		return nil
	})
	stop()
	watcher.Wait()
	return d.digest(FleetConfig{Record: recordPath}, digestPath, nil, errors.Join(err, failures, record.Close()))
}

type drillAdmin struct {
	*Drill
	admin  *admin.Client
	client *check.Client

	mu   sync.Mutex
	out  io.Writer
	last *admin.Status
	// unnoticed are the machines that the last step made slow, and that no status has named since.
	unnoticed []string
}

func (a *drillAdmin) say(format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	fmt.Fprintf(a.out, "%7.1fs  %s\n", time.Since(a.Start).Seconds(), fmt.Sprintf(format, args...))
}

// expectSlow takes the machines that a step makes slow. It fails if the status has missed one of the step before.
func (a *drillAdmin) expectSlow(s Step) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	missed := a.unnoticed
	if a.unnoticed = nil; acts[s.Act].slows {
		a.unnoticed = slices.Clone(s.Machines)
	}
	if len(missed) > 0 {
		return fmt.Errorf("no status has named %s as slow", strings.Join(missed, ", "))
	}
	return nil
}

func (a *drillAdmin) step(ctx context.Context, s Step) (err error) {
	a.say("%v%s", s, a.costs())
	limit := a.Bound
	if s.Act == actReplace {
		limit = a.Recovery
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	switch began := time.Now(); s.Act {
	case actRotate, actEmergency:
		var generation ledgerlock.KeyGeneration
		if generation, err = a.client.RotateKeys(ctx, s.Act == actEmergency); err == nil {
			a.say("generation %d is active everywhere after %v", generation, time.Since(began).Round(time.Millisecond))
		}
	case actRetain:
		err = retain(ctx, a.admin, s.History)
	case actReplace, actEnd:
		var status *admin.Status
		for status, err = a.client.Status(ctx); err != nil || !status.Healthy(); status, err = a.client.Status(ctx) {
			if !sleep(ctx, statusEvery) {
				return errors.Join(errors.New("the cluster is not healthy"), err)
			}
		}
	}
	return err
}

func (a *drillAdmin) costs() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last == nil {
		return ""
	}
	var cpu time.Duration
	var memory, most uint64
	connections := 0
	for _, n := range a.last.Nodes {
		cpu, memory, most, connections = cpu+n.CPU, memory+n.MemoryBytes, max(most, n.MemoryBytes), connections+n.Connections
	}
	return fmt.Sprintf(" (the nodes: %.0f s of CPU so far, %d connections, %d MiB, and %d on the largest)", cpu.Seconds(), connections, memory>>20, most>>20)
}

func (a *drillAdmin) watch(ctx context.Context) {
	const examples = 3
	for said, pause := -1, statusEvery; sleep(ctx, pause); {
		status, err := a.client.Status(ctx)
		if err != nil {
			continue
		}
		pause = max(statusEvery, time.Duration(len(status.Nodes))*statusPerNode)
		a.note(status)
		if problems := status.Problems(); len(problems) != said {
			said = len(problems)
			a.say("%d problems  %s", said, strings.Join(problems[:min(said, examples)], "; "))
		}
	}
}

func (a *drillAdmin) note(status *admin.Status) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last = status
	for _, slow := range status.SlowMachines() {
		a.unnoticed = slices.DeleteFunc(a.unnoticed, func(name string) bool { return strings.HasPrefix(slow, name+":") })
	}
}
