package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// A drill's admin looks at the cluster every second, or less often at a large one: a status costs the node that
// gathers it two messages for each other node.
const statusEvery, statusPerNode = time.Second, 10 * time.Millisecond

// Admin makes the cluster's first start, and then the timetable's rotations and resumes. It records which keys are reported retired.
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
	a := &drillAdmin{Drill: d, profile: p, admin: library.Admin(), client: newWitness(record, p).Client(auditorNumber, library), out: out}
	starting, cancel := context.WithDeadline(ctx, d.Start.Add(d.Steps[0].At))
	defer cancel()
	if err := a.resume(starting); err != nil {
		return errors.Join(fmt.Errorf("the first start: %w", err), record.Close())
	}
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
	return d.digest(FleetConfig{Record: recordPath}, digestPath, &digest{Sightings: a.sightings}, errors.Join(err, failures, record.Close()))
}

type drillAdmin struct {
	*Drill
	profile *profile.Profile
	admin   *admin.Client
	client  *check.Client
	// sightings belong to watch while it runs.
	sightings sightings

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
	case actResume:
		if err = a.resume(ctx); err == nil {
			err = a.awaitHealth(ctx)
		}
	case actReplace, actEnd:
		err = a.awaitHealth(ctx)
	}
	return err
}

// resume gives the word once every set can take it, and returns when no anchor waits for one.
func (a *drillAdmin) resume(ctx context.Context) error {
	for call := new(pb.Resume); ; {
		r, err := deploy.Resume(ctx, a.profile, nil, call)
		switch {
		case err != nil:
		case len(r.Vetoes) > 0:
			return fmt.Errorf("resume refuses: %s", strings.Join(r.Vetoes, "; "))
		case len(r.Obstacles) > 0:
			err = errors.New(strings.Join(r.Obstacles, "; "))
		case r.Given || r.Token == "":
			return nil
		default:
			call.Confirm = r.Token
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return errors.Join(errors.New("the anchors still wait"), err)
		}
	}
}

func (a *drillAdmin) awaitHealth(ctx context.Context) error {
	for status, err := a.client.Status(ctx); err != nil || !status.Healthy(); status, err = a.client.Status(ctx) {
		if !sleep(ctx, statusEvery) {
			return errors.Join(errors.New("the cluster is not healthy"), err)
		}
	}
	a.say("the cluster is healthy")
	return nil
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
	const examples, progressEvery = 3, 5 * time.Second
	var told time.Time
	for said, pause := -1, statusEvery; sleep(ctx, pause); {
		status, err := a.look(ctx)
		if err != nil {
			continue
		}
		pause = max(statusEvery, time.Duration(len(status.Nodes))*statusPerNode)
		a.note(status)
		if a.Watching && time.Since(told) >= progressEvery {
			told = time.Now()
			a.say("so far%s", a.costs())
		}
		if problems := status.Problems(); len(problems) != said {
			said = len(problems)
			a.say("%d problems  %s", said, strings.Join(problems[:min(said, examples)], "; "))
		}
	}
}

// look asks for the status. Where a whole fleet returns, it does so as the command does: on a new connection.
func (a *drillAdmin) look(ctx context.Context) (*admin.Status, error) {
	if count(a.Steps, actPowerOn) == 0 {
		return a.client.Status(ctx)
	}
	began := now()
	status, err := askForStatus(ctx, a.profile)
	if ctx.Err() == nil {
		a.sightings = append(a.sightings, sight(began, status))
	}
	return status, err
}

func (a *drillAdmin) note(status *admin.Status) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last = status
	for _, slow := range status.SlowMachines() {
		a.unnoticed = slices.DeleteFunc(a.unnoticed, func(name string) bool { return strings.HasPrefix(slow, name+":") })
	}
}
