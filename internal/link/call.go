package link

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// call is one request's wait for a connection, and then for a reply.
type call struct {
	signal  host.Signal
	size    int
	routed  bool   // it is about an object,
	at      uint64 // with this hash
	sentAt  time.Duration
	reply   *pb.Reply
	replied atomic.Bool // the pool has let go of the call, so its reply can be read without the lock
	err     error       // why no reply will come
	final   bool        // sending again won't help
}

func (w *call) fail(err error, final bool) {
	w.err, w.final = err, final
	w.signal.Notify()
}

// Call sends the request, as often as it takes, and returns the first reply that is not an invitation to
// send it again. It sets the request's tag. After an error, any number of copies may have arrived.
func (p *Pool) Call(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	w := &call{signal: p.rt.NewSignal(), size: request.SizeVT(), routed: request.Object != "", at: proof.Locate(request.Object)}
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
// A call that is answered in time takes the lock only once.
func (p *Pool) exchange(ctx context.Context, request *pb.Request, w *call) {
	for next := p.begin(ctx, request, w); next.conn != nil; next = p.resume(ctx, request, w, next) {
		if next.send {
			next.conn.wire.SendAfter(request, next.gap)
		}
		if w.signal.Wait(ctx, next.wait) && w.replied.Load() {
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

func (p *Pool) begin(ctx context.Context, request *pb.Request, w *call) step {
	p.mu.Lock()
	defer p.mu.Unlock()
	w.reply, w.err = nil, nil
	w.replied.Store(false)
	c := p.connection(ctx, w)
	if c == nil {
		return step{}
	}
	p.lastTag++
	request.Tag, w.sentAt = p.lastTag, p.rt.Elapsed()
	c.owe(request.Tag, w)
	return p.plan(ctx, request, w, step{conn: c, from: w.sentAt})
}

func (p *Pool) resume(ctx context.Context, request *pb.Request, w *call, last step) step {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.rt.Elapsed()
	p.timing.overslept(now - last.from - last.wait)
	if last.from = now; w.reply != nil || w.err != nil {
		return step{}
	}
	return p.plan(ctx, request, w, last)
}

func (p *Pool) plan(ctx context.Context, request *pb.Request, w *call, s step) step {
	c, waited := s.conn, s.from-w.sentAt
	if ctx.Err() != nil {
		delete(c.pending, request.Tag)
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
