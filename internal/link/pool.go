// Package link is a client's connections to its cluster. It delivers a request until some node answers it.
//
// A pool has one main connection, to any node, and a busy pool has more, to leaders (routes.go).
// Each connection has a task that reads it. Nothing else runs while no reply is owed: the calls that wait
// are the ones that notice silence (conn.go), and that keep a search for another node going (search.go).
package link

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// ErrClosed ends the calls of a pool that has been closed.
var ErrClosed = errors.New("the client is closed")

// Pool is safe for concurrent use.
type Pool struct {
	rt       host.Runtime
	network  wire.Network
	verifier *proof.Verifier

	mu      sync.Mutex // guards all below, and every conn and call
	closed  bool
	main    *conn   // nil if there is none
	waiting []*call // for a main connection
	lastTag uint64
	timing  timing
	search  search
	routes  routes

	// What the authority has told this client.
	clock      time.Time // its time when Elapsed was 0; zero until it has said
	earliest   int64     // the least date for a new ID, in milliseconds
	generation proof.KeyGeneration
	informant  *conn // the last connection to name a generation, while it is up
	informedAt time.Duration
}

// call is one request's wait for a connection, and then for a reply.
type call struct {
	signal host.Signal
	size   int
	sentAt time.Duration
	reply  *pb.Reply
	err    error // why no reply will come
	final  bool  // sending again won't help
}

func (w *call) fail(err error, final bool) {
	w.err, w.final = err, final
	w.signal.Notify()
}

// New returns a pool that dials one of the addresses when it is first used.
// It passes the signing certificates that it receives to the verifier.
func New(rt host.Runtime, network wire.Network, addresses []string, verifier *proof.Verifier) *Pool {
	return &Pool{rt: rt, network: network, verifier: verifier, search: search{stable: shuffled(addresses)}}
}

// Call sends the request, as often as it takes, and returns the first reply that is not an invitation to
// send it again. It sets the request's tag. After an error, any number of copies may have arrived.
func (p *Pool) Call(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	w := &call{signal: p.rt.NewSignal(), size: request.SizeVT()}
	var last error
	for try := 0; ctx.Err() == nil; try++ {
		p.exchange(ctx, request, w)
		pause := Backoff(try)
		switch status := w.reply.GetStatus(); {
		case w.final:
			return nil, w.err
		case w.err != nil:
			last = w.err
		case w.reply == nil: // ctx has ended
		case status == pb.Reply_BUSY:
			last = fmt.Errorf("the cluster is overloaded: %q", w.reply.Detail)
			pause += host.Jitter(2 * min(time.Duration(w.reply.RetryAfterMs)*time.Millisecond, maxRetryAfter))
		case status == pb.Reply_UNAVAILABLE || status == pb.Reply_NOT_LEADER:
			last = fmt.Errorf("the shard is unavailable: %q", w.reply.Detail)
		default:
			return w.reply, nil
		}
		host.Sleep(ctx, p.rt, pause)
	}
	if last == nil {
		return nil, fmt.Errorf("no reply from the cluster: %w", context.Cause(ctx))
	}
	return nil, fmt.Errorf("%w: %w", last, context.Cause(ctx))
}

// exchange sends the request on one connection, and returns once w has its result or ctx has ended.
func (p *Pool) exchange(ctx context.Context, request *pb.Request, w *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w.reply, w.err = nil, nil
	c := p.connection(ctx, request.Object, w)
	if c == nil {
		return
	}
	p.lastTag++
	request.Tag, w.sentAt = p.lastTag, p.rt.Elapsed()
	c.owe(request.Tag, w)
	resendAfter := time.Duration(0)
	for now := w.sentAt; w.reply == nil && w.err == nil; now = p.rt.Elapsed() {
		if ctx.Err() != nil {
			delete(c.pending, request.Tag)
			if c.trouble != nil {
				w.err = fmt.Errorf("%s: %w", c.address, c.trouble)
			}
			return
		}
		wait := p.watch(c, now)
		send := now-w.sentAt >= resendAfter && (resendAfter == 0 || c.doubt == nil)
		if send {
			resendAfter = 2*(now-w.sentAt) + p.timing.overdue(w.size)
		}
		p.unlocked(func() {
			if send {
				c.wire.Send(request)
			}
			w.signal.Wait(ctx, wait)
		})
		p.timing.overslept(p.rt.Elapsed() - now - wait)
	}
}

// unlocked runs f, which may wait, without the mutex.
func (p *Pool) unlocked(f func()) {
	p.mu.Unlock()
	defer p.mu.Lock()
	f()
}

// connection returns the one to use for an object, or nil after it has set w.err. It unlocks while it waits.
func (p *Pool) connection(ctx context.Context, object string, w *call) *conn {
	for w.err == nil {
		if p.closed {
			w.fail(ErrClosed, true)
			break
		}
		if c := p.routes.pick(object); c != nil {
			return c
		}
		if p.main != nil {
			return p.main
		}
		if ctx.Err() != nil {
			w.err = p.search.failure
			break
		}
		p.waiting = append(p.waiting, w)
		p.startSearch()
		p.unlocked(func() { w.signal.Wait(ctx, host.Forever) })
		if i := slices.Index(p.waiting, w); i >= 0 {
			p.waiting = slices.Delete(p.waiting, i, i+1)
		}
	}
	return nil
}

// release wakes the calls that wait for a connection. An error ends them.
func (p *Pool) release(err error) {
	for _, w := range p.waiting {
		w.fail(err, err != nil)
	}
	p.waiting = nil
}

// Now is the authority's time, if a node has told it. It is never below a floor that one has named.
func (p *Pool) Now() (now time.Time, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.UnixMilli(max(p.clock.Add(p.rt.Elapsed()).UnixMilli(), p.earliest)), !p.clock.IsZero()
}

func (p *Pool) setClock(millis int64, now time.Duration) {
	if millis > 0 {
		p.clock = time.UnixMilli(millis).Add(-now)
	}
}

// IsCurrent reports whether a key generation is the highest that this client has heard of, and a connection
// that would bring the notice of a newer one has been heard from within the given time.
func (p *Pool) IsCurrent(generation proof.KeyGeneration, within time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return generation >= p.generation && p.informant != nil && p.informant.doubt == nil && p.rt.Elapsed()-p.informedAt < within
}

// Close ends every connection and call.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.search.stop()
	p.release(ErrClosed)
	for _, l := range p.routes.leaders {
		if l.cancel != nil {
			l.cancel()
		}
		if l.conn != nil {
			p.drop(l.conn, ErrClosed)
		}
	}
	if p.main != nil {
		p.drop(p.main, ErrClosed)
	}
}
