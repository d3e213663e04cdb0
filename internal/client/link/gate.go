package link

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A commit whose caller gives up after it was sent is in doubt, and resolving it costs the cluster as much as a commit.
// So an overload of impatient callers can be shed for free only here, before a write has its intent. A node with a queue
// says how long that is, which closes the connection's gate for a while. See journal/shedding-late-calls.md.

func env(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}

var closedQueues, patientQueues, resolveQueues, neededQueues = env("GC", 1.5), env("GP", 8), env("GR", 3), env("GN", 2)

func mul(f float64, d time.Duration) time.Duration { return time.Duration(f * float64(d)) }

// Errand is what a caller is about to send.
type Errand int

const (
	NewWrite Errand = iota
	Resolving
	AdmittedWrite
)

// gate is what a connection's node has said of its queue. The zero value is open.
type gate struct {
	queue time.Duration
	// closedAt is when the node first spoke of a queue, since a call last got through. It is 0 if the gate is open.
	closedAt time.Duration
}

func (p *Pool) noteQueue(c *conn, queue, now time.Duration) {
	if queue == 0 {
		c.gate = gate{}
		return
	}
	c.gate = gate{queue, cmp.Or(c.gate.closedAt, now)}
	p.heardOfQueue.Store(true)
}

// Delay returns how long a call must wait before it sends anything. That is 0 if it need not, and host.Forever if it would then be too late.
func (p *Pool) Delay(ctx context.Context, object string, e Errand) (wait, queue time.Duration) {
	deadline, limited := ctx.Deadline()
	if !limited {
		return 0, 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	c := cmp.Or(p.routes.pick(proof.Locate(object)), p.main)
	left := deadline.Sub(p.rt.Now())
	if c == nil || c.gate.closedAt == 0 || left >= mul([]float64{patientQueues, resolveQueues, neededQueues}[e], c.gate.queue) {
		return 0, 0
	}
	g := &c.gate
	wait = max(g.closedAt+mul(closedQueues, left)-p.rt.Elapsed(), 0)
	if wait > 0 && left-wait < mul(neededQueues, g.queue) {
		return host.Forever, g.queue
	}
	if wait == 0 {
		g.closedAt = 0
	}
	return wait, g.queue
}

func (p *Pool) MayHoldBack() bool { return p.heardOfQueue.Load() }

func (p *Pool) AwaitGate(ctx context.Context, object string, e Errand) error {
	wait, queue := p.Delay(ctx, object, e)
	if wait == 0 {
		return nil
	}
	if p.rt.NewSignal().Wait(ctx, wait); ctx.Err() != nil {
		return fmt.Errorf("the cluster is overloaded, with a queue of %v, so nothing was sent: %w", queue, context.Cause(ctx))
	}
	p.Delay(ctx, object, e)
	return nil
}
