package link

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// Call is one request's wait for a connection, and then for a reply.
type Call struct {
	pool    *Pool
	request *pb.Request
	commit  []byte // the request's transaction, if that is already encoded
	signal  host.Signal
	size    int
	at      uint64 // the hash of its object, if it has one
	begun   bool
	started step // what another task has done for it
	sentAt  time.Duration
	reply   *pb.Reply
	replied atomic.Bool // the pool has let go of the call, so its reply can be read without the lock
	err     error       // why no reply will come
	final   bool        // sending again won't help
}

// NewCall takes over a request, and sends nothing yet. Commit is nil, or the encoded transaction that the request lacks.
func (p *Pool) NewCall(request *pb.Request, commit []byte) *Call {
	return &Call{
		pool: p, request: request, commit: commit, signal: p.rt.NewSignal(),
		size: request.SizeVT() + len(commit), at: proof.Locate(request.Object),
	}
}

// Call makes a call, and returns its reply.
func (p *Pool) Call(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	return p.NewCall(request, nil).Reply(ctx)
}

// Request returns what the call was made with.
func (w *Call) Request() (request *pb.Request, commit []byte) { return w.request, w.commit }

func (w *Call) message() wire.Outgoing {
	if w.commit == nil {
		return w.request
	}
	return pb.WithCommit{Request: w.request, Transaction: w.commit}
}

func (w *Call) fail(err error, final bool) {
	w.err, w.final = err, final
	w.signal.Notify()
}

// Handover lets another task send the request, if there is a connection, while the caller sleeps on.
func (w *Call) Handover() host.Handover {
	return host.Handover{Signal: w.signal, Patience: minQuiet, Start: w.start}
}

func (w *Call) start() bool {
	p := w.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.begun {
		return false
	}
	c := p.ready(w)
	if c == nil {
		return false
	}
	w.begun, w.started = true, p.owe(context.Background(), c, w)
	w.started.wait = minQuiet                    // the caller's patience, so that its sleep doesn't pass for a stall of this process
	c.wire.SendAfter(w.message(), w.started.gap) // under the lock, since the caller may wake at any time
	return true
}

// Reply sends the request, as often as it takes, and returns the first reply that is not an invitation to
// send it again. It sets the request's tag. After an error, any number of copies may have arrived.
func (w *Call) Reply(ctx context.Context) (*pb.Reply, error) {
	p := w.pool
	var last error
	for try := 0; try == 0 || ctx.Err() == nil; try++ {
		if try > 0 || !w.replied.Load() {
			p.exchange(ctx, w)
		}
		w.started = step{}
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
// A call that is answered in time takes the lock only once.
func (p *Pool) exchange(ctx context.Context, w *Call) {
	for next := p.begin(ctx, w); next.conn != nil; next = p.resume(ctx, w, next) {
		if next.send {
			next.conn.wire.SendAfter(w.message(), next.gap)
		}
		if await(ctx, w.signal, next.wait) && w.replied.Load() {
			return
		}
	}
}

// step is what an exchange does next. It ends if there is no connection.
type step struct {
	conn        *conn
	send        bool
	gap         time.Duration
	from, wait  time.Duration
	resendAfter time.Duration
}

func (p *Pool) begin(ctx context.Context, w *Call) step {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.started.conn != nil {
		return p.review(ctx, w, w.started)
	}
	w.begun, w.reply, w.err = true, nil, nil
	w.replied.Store(false)
	c := p.connection(ctx, w)
	if c == nil {
		return step{}
	}
	return p.owe(ctx, c, w)
}

// owe registers a call that is about to be sent.
func (p *Pool) owe(ctx context.Context, c *conn, w *Call) step {
	p.lastTag++
	w.request.Tag, w.sentAt = p.lastTag, p.rt.Elapsed()
	c.pending[p.lastTag], c.usedAt = w, w.sentAt
	if c.owedSince <= c.heardAt() {
		c.owedSince = w.sentAt
	}
	return p.plan(ctx, w, step{conn: c, from: w.sentAt})
}

func (p *Pool) resume(ctx context.Context, w *Call, last step) step {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.review(ctx, w, last)
}

func (p *Pool) review(ctx context.Context, w *Call, last step) step {
	now := p.rt.Elapsed()
	p.timing.overslept(now - last.from - last.wait)
	if last.from = now; w.reply != nil || w.err != nil {
		return step{}
	}
	return p.plan(ctx, w, last)
}

func (p *Pool) plan(ctx context.Context, w *Call, s step) step {
	c, waited := s.conn, s.from-w.sentAt
	if ctx.Err() != nil {
		delete(c.pending, w.request.Tag)
		if c.trouble != nil {
			w.err = fmt.Errorf("%s: %w", c.address, c.trouble)
		} else if c.holdUp != "" {
			w.err = fmt.Errorf("no reply yet, and the node says %q", c.holdUp)
		}
		return step{}
	}
	s.wait, s.gap = p.watch(c, s.from), c.gap()
	if s.send = waited >= s.resendAfter && (s.resendAfter == 0 || c.doubt == nil); s.send {
		s.resendAfter = 2*waited + p.timing.overdue(w.size)
	}
	return s
}
