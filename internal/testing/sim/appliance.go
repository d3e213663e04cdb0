package sim

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// caller is a process with the real library, whose calls are recorded for the checker.
type caller struct {
	*check.Client
	library  *ledgerlock.Client
	process  *machine.Process
	sessions map[string]*check.Session
	// cancels is set if its calls have no deadlines, and end by being cancelled.
	cancels bool

	credentials *pki.Credentials
	twin        *caller // This has the same name, and another state directory. It is nil until it is needed.
}

func (s *sim) newCaller(process *machine.Process, credentials *pki.Credentials, disk *machine.Disk) *caller {
	profile := &ledgerlock.Profile{Credentials: credentials}
	for _, m := range s.nodes {
		profile.Addresses = append(profile.Addresses, m.Name)
	}
	library, err := ledgerlock.New(profile, func(c *setup.Client) {
		c.Runtime, c.Network, c.Dir, c.EagerMoves = process, process, process.Dir(disk), true
		c.PlainReads = s.callers%4 == 3 // This client knows no compression, as those of earlier releases don't.
		c.Compressed = !c.PlainReads
	})
	s.must(err)
	s.callers++
	s.log.Info("client", "number", s.callers, "on", process.Machine.Name)
	witness := s.witness.Client(s.callers, library)
	witness.IsNamed(credentials.Identity.Name)
	return &caller{witness, library, process, map[string]*check.Session{}, s.callers%3 == 0, credentials, nil}
}

// within makes a call that may take up to d.
func (c *caller) within(d time.Duration, call func(context.Context)) {
	limit := c.process.WithDeadline
	if c.cancels {
		limit = c.process.WithTimeout
	}
	ctx, cancel := limit(d)
	defer cancel()
	call(ctx)
}

// runAppliance works through the storm with a few tasks, which on every other appliance share a pipeline that may be
// too small for them. After the storm, the same client must be able to commit.
func (s *sim) runAppliance(p *program) error {
	process := p.process
	c, alive := s.newCaller(process, p.credentials, p.data.disk), process.Context()
	workers, finishFollowers := host.NewGroup(process), s.startFollowers(c)
	if s.callers%2 == 0 {
		c.UsePipeline(process, ledgerlock.PipelineLimits{Writes: int(s.callers / 2 % 3)})
	}
	for range pick(s, 1, 1, 2, 3) {
		workers.Go(func() {
			for pause := time.Duration(0); host.Sleep(alive, process, pause) && !s.calm; {
				c.within(s.patience(), func(ctx context.Context) { pick(s, s.calls...)(s, ctx, c) })
				pause = pick(s, 0, time.Duration(s.Rand.ExpFloat64()*2*float64(s.think)))
			}
		})
	}
	workers.Wait()
	for !s.recovered && host.Sleep(alive, process, s.election) {
	}
	if alive.Err() == nil {
		c.within(progressBound, func(ctx context.Context) { s.mustCommit(ctx, c, pick(s, s.names...)) })
		finishFollowers()
		p.finished = alive.Err() == nil
	}
	host.Sleep(alive, process, time.Hour)
	_ = c.library.Close() // it fails only to write hints
	return nil
}

// patience is a call's time-out. Some end in the middle of a healthy commit, and some outlast the storm.
func (s *sim) patience() time.Duration {
	return pick(s, s.Between(s.Latency, s.election), s.elections(1, 8), s.elections(1, 8), s.elections(4, 20), time.Hour)
}
