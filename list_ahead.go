package ledgerlock

import (
	"context"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// maxAhead leaves room for another listing in the four pages that a node makes at once for one name.
	maxAhead = 2
	// longListing is how many pages a listing turns before it fetches any ahead. A caller that wants only a few entries wastes none.
	longListing = 4
)

// pager fetches the pages of one listing. Each waits for a log entry, so a long listing asks for the next while it yields the last.
type pager struct {
	client  *Client
	turned  int
	running atomic.Int32
}

// pageAhead is a call that a goroutine of its own makes. The results are set once done has been notified.
type pageAhead struct {
	done  host.Signal
	reply *pb.Reply
	err   error
}

func (p *pager) call(ctx context.Context, list *pb.List) (*pb.Reply, error) {
	return p.client.pool.Call(ctx, &pb.Request{Call: &pb.Request_List{List: list}})
}

// fetch returns the reply for a span's rest.
func (p *pager) fetch(ctx context.Context, s *span) (*pb.Reply, error) {
	p.turned++
	ahead := s.ahead
	if s.ahead = nil; ahead == nil {
		return p.call(ctx, s.rest)
	}
	ahead.done.Wait(context.Background(), host.Forever) // The call ends with ctx.
	return ahead.reply, ahead.err
}

// fetchAhead starts the call for a span's rest, if there is room. It must end with the listing's ctx.
func (p *pager) fetchAhead(ctx context.Context, s *span) {
	if p.turned < longListing || p.running.Load() >= maxAhead {
		return
	}
	p.running.Add(1)
	ahead, rest := &pageAhead{done: p.client.rt.NewSignal()}, s.rest
	s.ahead = ahead
	p.client.rt.Go(func() {
		ahead.reply, ahead.err = p.call(ctx, rest)
		p.running.Add(-1)
		ahead.done.Notify()
	})
}
