package listing

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A listing asks its shards side by side. A node makes only four pages at once for one name, but on a distant link most
// calls are on their way, and not at the node. So the longer a round trip is, the more calls are under way, evenly spaced.
const (
	// minPages leaves room for another listing, and maxPages is what a node makes at once for all names.
	minPages, maxPages = 3, 32
	// pageSpacing is about the time that a node takes for a short page.
	pageSpacing = 3 * time.Millisecond
)

// pager fetches the pages of one listing, in the order in which they are asked for.
type pager struct {
	Source

	mu      sync.Mutex
	queue   []*pageCall
	workers int
	due     time.Duration // This is the earliest start of the next call, while more than minPages are under way.
}

// pageCall has its results once done has been notified.
type pageCall struct {
	list  *pb.List
	done  host.Signal
	reply *pb.Reply
	err   error
}

// ask has a span's rest fetched, unless that has been done. The call ends with ctx, which must end with the listing.
func (p *pager) ask(ctx context.Context, s *span) {
	if s.call != nil || s.rest == nil {
		return
	}
	s.call = &pageCall{list: s.rest, done: p.Runtime.NewSignal()}
	limit := min(minPages+int(p.Pool.RoundTrip()/pageSpacing), maxPages)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue = append(p.queue, s.call); p.workers < limit {
		p.workers++
		p.Runtime.Go(func() { p.work(ctx) })
	}
}

// fetch returns the reply for a span's rest.
func (p *pager) fetch(ctx context.Context, s *span) (*pb.Reply, error) {
	p.ask(ctx, s)
	call := s.call
	s.call = nil
	call.done.Wait(context.Background(), host.Forever)
	return call.reply, call.err
}

func (p *pager) work(ctx context.Context) {
	for call, pause := p.take(); call != nil; call, pause = p.take() {
		if pause > 0 {
			host.Sleep(ctx, p.Runtime, pause)
		}
		if call.err = context.Cause(ctx); call.err == nil {
			call.reply, call.err = p.Pool.Call(ctx, &pb.Request{Call: &pb.Request_List{List: call.list}})
		}
		call.done.Notify()
	}
}

// take returns the next call and the pause before it, or nil if the worker is to end.
func (p *pager) take() (call *pageCall, pause time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == 0 {
		p.workers--
		return nil, 0
	}
	call, p.queue[0], p.queue = p.queue[0], nil, p.queue[1:]
	if now := p.Runtime.Elapsed(); p.workers > minPages {
		pause = max(p.due-now, 0)
		p.due = now + pause + pageSpacing
	}
	return call, pause
}
