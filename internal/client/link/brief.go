package link

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// CallWithin is Call for a request that is not worth a longer wait than limit.
func (p *Pool) CallWithin(ctx context.Context, request *pb.Request, limit time.Duration) (*pb.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	signal, end := p.rt.NewSignal(), p.rt.Elapsed()+limit
	w := p.NewCall(ctx, request, nil, signal)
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
