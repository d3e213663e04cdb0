package link

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// CallWithin is Call for a request that is not worth a longer wait than limit.
func (p *Pool) CallWithin(ctx context.Context, request *pb.Request, limit time.Duration) (*pb.Reply, error) {
	return p.callWithin(ctx, request, limit, func(*Call) {})
}

// Connect returns once a node has answered a ping on a connection, or with an error after the limit.
func (p *Pool) Connect(ctx context.Context, limit time.Duration) error {
	_, err := p.pingWithin(ctx, limit, func(w *Call) { w.needsTLS = true })
	return err
}

func (p *Pool) pingWithin(ctx context.Context, limit time.Duration, adjust func(*Call)) (*pb.Reply, error) {
	return p.callWithin(ctx, &pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}}, limit, adjust)
}

func (p *Pool) callWithin(ctx context.Context, request *pb.Request, limit time.Duration, adjust func(*Call)) (*pb.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	signal, end := p.rt.NewSignal(), p.rt.Elapsed()+limit
	w := p.NewCall(ctx, request, nil, signal)
	adjust(w)
	for {
		reply, wait, err := w.Advance(ctx)
		switch left := end - p.rt.Elapsed(); {
		case reply != nil || err != nil:
			return reply, err
		case left <= 0:
			cancel()
		case wait == host.Forever:
			await(ctx, signal, left)
		default:
			await(ctx, signal, min(wait, left))
		}
	}
}

// Backlog is how much longer a call by datagram may well take, by what its node and the network have lately shown.
// One that is made anew goes to the end of the same queues.
func (p *Pool) Backlog() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usesDatagrams() {
		return 0
	}
	path, now := &p.grams.path, p.rt.Elapsed()
	return max(path.busyUntil-now, 0) + 4*p.tries.queue
}
