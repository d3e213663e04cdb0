// Package bench loads a cluster through the public library, and checks every answer.
//
// A run creates or continues its objects, offers the load, reads every object back, and deletes them.
// It must be their only writer: runs that overlap in time need prefixes of their own.
package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// The kinds of call in a report, beside all commits.
const (
	kindSmall     = "small" // commits of at most smallSize bytes, with a heavy tail
	kindLarge     = "large"
	kindReads     = "reads"
	kindContended = "contended"
)

// setupWidth is how many objects are prepared, or checked, at once.
// A fleet takes fewer, so that no handshake waits long enough for its client to try another node than its home.
const setupWidth, fleetSetupWidth = 1024, 256

type run struct {
	Config
	clients *clients
	objects []object
	contest *contest // nil without contenders

	small, large *load.Recorder // These are nil without a heavy tail.
}

// Run makes one part of a run. If it fails after the load has been offered, it returns the report too.
func Run(ctx context.Context, profile *ledgerlock.Profile, c Config) (*load.Report, error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	if c.Progress == nil {
		c.Progress = func(string) {}
	}
	if c.Prefix == "" {
		if own := profile.Credentials.Identity.Write; len(own) > 0 {
			c.Prefix = own[0]
		}
		c.Prefix += "bench/"
	}
	if err := proof.CheckObject(c.objectName(0)); err != nil {
		return nil, fmt.Errorf("--prefix: %w", err)
	}
	if identity := profile.Credentials.Identity; !identity.CanWrite(c.Prefix) {
		return nil, fmt.Errorf("%s may not write the objects under %q", identity, c.Prefix)
	}
	if len(c.ServerPIDs) > 0 {
		if _, err := load.Processes(c.ServerPIDs...)(ctx); err != nil {
			return nil, fmt.Errorf("--server-pid: %w", err)
		}
	}
	if c.Overload {
		c.InFlight = c.partsObjects()
	}
	clients, err := newClients(profile, &c)
	if err != nil {
		return nil, err
	}
	defer clients.close()

	r := &run{Config: c, clients: clients, objects: make([]object, c.partsObjects())}
	c.Progress(fmt.Sprintf("preparing %d objects", len(r.objects)))
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	load.Collect()
	if c.AwaitStart != nil {
		if r.Start, err = c.AwaitStart(); err != nil {
			return nil, err
		}
	}
	report, err := r.offer(ctx)
	if err != nil {
		return nil, err
	}
	c.Progress("checking every head")
	if err := r.check(ctx, report); err != nil || c.Keep || report.Wrong > 0 { // After a wrong answer, the objects are the evidence.
		return report, err
	}
	return report, r.cleanUp(ctx)
}

// objectName has a fixed width, so that no name is a prefix of another.
func (c *Config) objectName(i int) string {
	return c.Skew.place(fmt.Sprintf("%s%07d", c.Prefix, i*c.Parts+c.Part-1), i%2 == 0)
}

// each visits every object, with a time-out for each.
func (r *run) each(ctx context.Context, visit func(context.Context, *object, load.Job) error) error {
	return r.eachOf(ctx, len(r.objects), visit)
}

// eachOf is each for the first n objects.
func (r *run) eachOf(ctx context.Context, n int, visit func(context.Context, *object, load.Job) error) error {
	width := setupWidth
	if r.Fleet {
		width = fleetSetupWidth
	}
	return load.Each(ctx, n, r.atOnce(width), func(ctx context.Context, job load.Job) error {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		o := &r.objects[job.Object]
		if err := visit(ctx, o, job); err != nil {
			return fmt.Errorf("object %q: %w", o.name, err)
		}
		return nil
	})
}

// assignClients gives every object its name and its client.
func (r *run) assignClients(ctx context.Context) error {
	if r.Fleet {
		return r.enrollFleet(ctx)
	}
	shared, err := r.clients.several(min(max(1, r.share(r.Connections)), len(r.objects)))
	if err != nil {
		return err
	}
	for i := range r.objects {
		r.objects[i].name, r.objects[i].client = r.objectName(i), shared[i%len(shared)]
	}
	return nil
}

// prepare connects, and commits once to every object, so that the load meets no cold start.
func (r *run) prepare(ctx context.Context) (err error) {
	if err := r.assignClients(ctx); err != nil {
		return err
	}
	err = r.each(ctx, func(ctx context.Context, o *object, job load.Job) (err error) {
		err = o.open(ctx)
		// A fleet's names are new, so they have seen nothing that was lost. The profile's own name may have.
		if loss := (*ledgerlock.LossError)(nil); r.Fleet && errors.As(err, &loss) {
			if err = o.client.AcknowledgeLoss(ctx, loss); err == nil {
				err = o.open(ctx)
			}
		}
		if err != nil {
			return err
		}
		return o.fill(ctx, r.contents(job.Scratch, r.Size))
	})
	if err == nil && r.Contenders > 0 {
		r.contest, err = r.newContest(ctx)
	}
	return err
}

func (r *run) offer(ctx context.Context) (*load.Report, error) {
	now := time.Now()
	if r.Start.IsZero() {
		r.Start = now
	}
	if late := now.Sub(r.Start); late > 0 {
		return nil, fmt.Errorf("the objects were ready %v after --start: allow more time", late.Round(time.Millisecond))
	}
	// By way of now, so that the window follows the monotonic clock.
	w := load.Window{From: now.Add(r.Start.Sub(now) + r.Warmup), Duration: r.Duration, Warmup: r.Warmup, Interval: r.Interval}
	report := &load.Report{
		From: r.Start.Add(r.Warmup).UTC(), Seconds: r.Duration.Seconds(),
		Objects: len(r.objects), Parts: []int{r.Part}, Of: r.Parts, Kinds: map[string]load.Summary{},
	}
	report.SharedIntentLog, report.Isolated, report.Cold = r.Fleet && !r.Blocking, r.Isolated, r.Cold
	dialedBefore := int(r.clients.dialed.Load())
	r.clients.overTLS.Store(0)
	r.clients.byDatagram.Store(0)
	r.Progress(fmt.Sprintf("measuring for %v", r.Duration))
	if r.CPUProfile != nil {
		if err := pprof.StartCPUProfile(r.CPUProfile); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}

	calls, cancel := context.WithDeadline(ctx, w.Until().Add(r.Timeout))
	defer cancel()
	var wg sync.WaitGroup
	kinds := map[string]*load.Recorder{}
	kind := func(name string) *load.Recorder {
		kinds[name] = load.NewRecorder(w)
		return kinds[name]
	}
	start := func(rate float64, recorder *load.Recorder, s load.Stream) {
		s.Rate, s.InFlight, s.Objects = rate/float64(r.Parts), r.atOnce(r.InFlight), load.NewObjects(len(r.objects))
		s.Overload, s.Patience, s.Punctual = r.Overload, r.Patience, true
		wg.Go(func() { s.Run(calls, recorder) })
	}
	commits := load.NewRecorder(w)
	if r.Rate != nil {
		report.Offered = *r.Rate / float64(r.Parts)
		if r.HeavyTail {
			r.small, r.large = kind(kindSmall), kind(kindLarge)
		}
		start(*r.Rate, commits, r.commitStream())
	}
	if r.ReadRate != nil {
		start(*r.ReadRate, kind(kindReads), r.readStream())
	}
	if r.contest != nil {
		report.Objects++ // the counter
		recorder := kind(kindContended)
		wg.Go(func() { r.contest.run(calls, w, recorder) })
	}
	wg.Go(func() { report.Load = load.Self().Measure(calls, w) })
	wg.Go(func() { report.Server, report.ServerScope = r.meterServers(calls, w) })
	wg.Wait()

	report.Connections = int(r.clients.dialed.Load())
	report.Dials = report.Connections - dialedBefore
	report.OverTLS, report.ByDatagram = r.clients.overTLS.Load(), r.clients.byDatagram.Load()
	report.Summary = commits.Summary(r.Parts > 1)
	for name, recorder := range kinds {
		report.Kinds[name] = recorder.Summary(r.Parts > 1)
	}
	report.Derive()
	return report, context.Cause(ctx)
}

func (r *run) meterServers(ctx context.Context, w load.Window) (*load.Cost, string) {
	meter, scope := load.Processes(r.ServerPIDs...), load.ScopeProcesses
	if len(r.ServerPIDs) == 0 {
		meter, scope = r.clients.nodeMeter(), load.ScopeNodes
	}
	if cost := meter.Measure(ctx, w); cost != nil {
		return cost, scope
	}
	return nil, ""
}

// check compares every object with its receipts, and adds what is wrong to the report.
func (r *run) check(ctx context.Context, report *load.Report) error {
	var mu sync.Mutex
	count := func(err error) error {
		if err != nil && !errors.Is(err, errWrong) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		report.HeadsChecked++
		if err != nil {
			if report.Wrong++; report.Wrong == 1 {
				report.Problem = err.Error()
			}
		}
		return nil
	}
	err := r.each(ctx, func(ctx context.Context, o *object, _ load.Job) error { return count(o.check(ctx)) })
	if err == nil && r.contest != nil {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		err = count(r.contest.check(ctx))
	}
	return err
}
