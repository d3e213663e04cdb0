// Package faults breaks a cluster of real processes under load, and gives the record of what its
// clients saw to the history checker. It knows the product only as a user does: through the
// library, the ledgerlock command and the machines' folders.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// Size is how big a run is. A zero field means the scenario's own.
type Size struct {
	Clients        int
	Rate           float64 // calls a second
	Duration       time.Duration
	Nodes, Anchors int
}

// Options describe a run.
type Options struct {
	Size
	// Seed picks the faults, their order and lengths, and the appliances' choices.
	// How real processes interleave is beyond it.
	Seed uint64
	// Dir gets the cluster, its logs and the records. StateDir gets the appliances' state; the default is Dir.
	Dir, StateDir string
	// Binary is the ledgerlock command, and FleetCommand a command that calls ServeFleet.
	Binary       string
	FleetCommand []string
	// Bound is how long the cluster may take to recover, and a call to end, once faults stop.
	Bound time.Duration
	// TLSOnly keeps the appliances from using datagrams.
	TLSOnly bool
	// Out gets each fault as it happens, and then the figures.
	Out io.Writer
}

// Result is what a run did.
type Result struct {
	Report *check.Report
	Faults Tally
	Effort Effort
}

// Limits of one process, which may open 20,000 files.
const (
	clientsPerFleet = 5000
	clientsPerNode  = 10000
)

// nodesFor returns how many nodes can hold the clients. A cluster in sites must do so without one of them.
func (s Scenario) nodesFor(clients int) int {
	if s.zoned {
		return sites * ((clients-1)/((sites-1)*clientsPerNode*3/2) + 1)
	}
	return max(3, (clients-1)/clientsPerNode+1)
}

// patience limits the start and the audit, whose length depends on the size of the run.
const patience = 3 * time.Minute

// run is a scenario under way. After its first failure its steps do nothing, so a scenario reads as a script.
type run struct {
	Options
	ctx     context.Context
	fail    context.CancelCauseFunc
	random  *rand.Rand
	began   time.Time
	cluster *cluster
	admin   *administrator
	fleets  []*child
	env     []string // added to that of each command
	victims int      // a storm hits the appliances with numbers below this
	// safetyOnly is set where refusing service is the right answer.
	safetyOnly bool
	figures    []func(*timeline)
	afterAudit func() error // It may be nil.
	// effort and returns are from the fleets' last reports.
	effort  Effort
	returns []int64

	mu     sync.Mutex
	faults Tally
}

// Run runs a scenario and checks its history. The error says which promise was broken, or what else went wrong.
func Run(ctx context.Context, s Scenario, o Options) (Result, error) {
	o.Clients, o.Rate, o.Duration = cmp.Or(o.Clients, s.Clients), cmp.Or(o.Rate, s.Rate), cmp.Or(o.Duration, s.Duration)
	o.Nodes, o.Anchors = cmp.Or(o.Nodes, s.Nodes, s.nodesFor(o.Clients)), cmp.Or(o.Anchors, s.Anchors, 3)
	o.StateDir = cmp.Or(o.StateDir, o.Dir)
	if o.Clients < 1 || !(o.Rate > 0) || o.Duration <= 0 || o.Bound <= 0 || o.Nodes < 3 || o.Anchors < 3 {
		return Result{}, errors.New("a run needs positive clients, rate, duration and bound, and at least 3 nodes and 3 anchors")
	}
	r := &run{Options: o, random: rand.New(rand.NewPCG(o.Seed, 0)), began: time.Now(), faults: Tally{}}
	r.say("%s, seed %d: %d clients, %.0f calls/s, %d nodes, %d anchors", s.Name, o.Seed, o.Clients, o.Rate, o.Nodes, o.Anchors)
	err := r.play(ctx, s)
	if r.admin == nil || ctx.Err() != nil {
		return Result{}, cmp.Or(ctx.Err(), err)
	}
	r.safetyOnly = r.safetyOnly || err != nil // there may be no audit
	result, broken := r.judge()
	return result, errors.Join(err, broken)
}

// play runs the processes, and leaves none behind.
func (r *run) play(ctx context.Context, s Scenario) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	r.ctx, r.fail = context.WithCancelCause(ctx)
	l := layout{nodes: r.Nodes, anchors: r.Anchors, rotateEvery: s.rotateEvery, proxied: s.proxied, zoned: s.zoned}
	if s.mixed && r.Seed%3 == 0 {
		l.retention = 3 * time.Second
	}
	if r.cluster, err = startCluster(ctx, filepath.Join(r.Dir, "cluster"), r.Binary, l); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, each(r.cluster.Machines(), r.cluster.PowerOff), r.cluster.Panics()) }()
	record, err := check.Create(filepath.Join(r.Dir, "scenario"+recordSuffix))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	if r.admin, err = newAdministrator(r.cluster.AdminProfile(), r.Dir, record); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.admin.close()) }()
	r.recovery()
	r.victims = int(math.Ceil(s.victims * float64(r.Clients)))
	for first := 0; first < r.Clients && r.ctx.Err() == nil; {
		// Real appliances share no processor. So a storm's victims run apart, and yield to the rest.
		command, end := r.FleetCommand, min(first+clientsPerFleet, r.Clients)
		if first < r.victims {
			command, end = append([]string{"nice"}, command...), min(end, r.victims)
		}
		c, err := startChild(command, FleetConfig{
			Profile: r.cluster.Path("admin.toml"), Record: filepath.Join(r.Dir, fmt.Sprint("fleet-", first, recordSuffix)),
			StateDir: r.StateDir, First: first, Clients: end - first, Seed: r.Seed, TLSOnly: r.TLSOnly || s.tlsOnly, Watching: s.watching,
			Victims: first < r.victims, Mixed: s.mixed, Replays: s.replays, Timeout: s.timeout, Patience: patience, Aliases: r.cluster.aliases(),
		})
		if r.must(err) {
			r.fleets = append(r.fleets, c)
			context.AfterFunc(ctx, c.kill)
			defer c.kill()
		}
		first = end
	}
	if r.must(r.collect()) {
		r.say("the clients have their sessions")
		r.setRate(r.Rate)
		s.script(r)
	}
	err = errors.Join(context.Cause(r.ctx), r.cluster.Crashed())
	last := order{Do: abandon}
	if err == nil && !r.safetyOnly {
		r.say("auditing")
		r.admin.calm(now())
		last.Do = finish
	}
	if err = errors.Join(err, r.broadcast(last)); err == nil && r.afterAudit != nil {
		err = r.afterAudit()
	}
	return err
}

const recordSuffix = ".record"

func (r *run) judge() (Result, error) {
	records := r.records("*")
	o := check.Options{Bound: r.Bound}
	if r.safetyOnly {
		o.Bound = 0
	}
	r.say("checking")
	report, err := check.Files(records, o)
	if err != nil {
		return Result{}, err
	}
	fmt.Fprintf(r.Out, "in the whole run: %s\n", r.effort.ways())
	if len(r.figures) > 0 {
		var t *timeline
		if t, err = readTimeline(records); err != nil {
			return Result{}, err
		}
		for _, figure := range r.figures {
			figure(t)
		}
	}
	return Result{report, r.faults, r.effort}, report.Err()
}

// must ends the run at an error, and reports whether the run goes on.
func (r *run) must(err error) bool {
	if err != nil {
		r.fail(err)
	}
	return r.ctx.Err() == nil
}

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Out, "%7.2fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// inject counts and announces a fault, and returns its time.
func (r *run) inject(name string, victims any) int64 {
	if r.ctx.Err() == nil {
		r.say("%s: %v", name, victims)
		r.count(Tally{name: 1})
	}
	return now()
}

func (r *run) count(faults Tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, n := range faults {
		r.faults[name] += n
	}
}

func (r *run) wait(d time.Duration) { sleep(r.ctx, d) }

// recovery waits until every shard serves and every replica has joined, and says how long that took.
func (r *run) recovery() time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	if err := r.cluster.WaitHealthy(ctx); err != nil {
		r.fail(fmt.Errorf("the cluster did not become healthy within %v with no fault: %w", r.Bound, err))
	}
	return time.Since(began)
}

func (r *run) setRate(perSecond float64) {
	r.tell(order{Do: pace, Rate: perSecond / float64(r.Clients)})
}

func (r *run) tell(o order) {
	if r.ctx.Err() == nil {
		r.must(r.broadcast(o))
	}
}

func (r *run) broadcast(o order) error {
	for _, c := range r.fleets {
		_ = c.orders.Encode(o) // if it has ended, its report says why
	}
	return r.collect()
}

// collect waits for each fleet's report, and forgets the fleets that have failed.
func (r *run) collect() (first error) {
	r.effort, r.returns = Effort{}, nil
	r.fleets = slices.DeleteFunc(r.fleets, func(c *child) bool {
		reported, err := c.await()
		r.count(reported.Faults)
		r.effort.add(reported.Effort)
		r.returns = append(r.returns, reported.Returns...)
		first = cmp.Or(first, err)
		return err != nil
	})
	return first
}
