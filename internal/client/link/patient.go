package link

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// heldHeartbeat is how long a node may be silent before a call that it is meant to hold has it pinged.
const heldHeartbeat = 5 * time.Second

// ErrNoReplyYet is the cause of a delay in which nothing has failed.
var ErrNoReplyYet = errors.New("no reply from the cluster")

// AskPatiently is Ask for a caller that outlasts outages, but wants to hear of them. After each second without a result it calls
// delayed, with the last failure. If that returns an error, the call ends with it. A pause of this process counts as a second at most.
func (p *Pool) AskPatiently(ctx context.Context, request *pb.Request, delayed func(waited time.Duration, cause error) error) (*pb.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	signal, waited, due := p.rt.NewSignal(), time.Duration(0), p.rt.Elapsed()+time.Second
	w := p.NewCall(ctx, request, nil, signal)
	for {
		reply, wait, err := w.Advance(ctx)
		if err != nil {
			return nil, err
		} else if reply != nil {
			return reply, StatusError(reply)
		}
		if left := due - p.rt.Elapsed(); left > 0 {
			if wait < 0 || wait > left {
				wait = left
			}
			Await(ctx, signal, wait)
			continue
		}
		waited, due = waited+time.Second, p.rt.Elapsed()+time.Second
		if err := delayed(waited, w.failure()); err != nil {
			cancel()
			_, _, _ = w.Advance(ctx) // This withdraws the call.
			return nil, err
		}
	}
}

func (w *Call) failure() error {
	p := w.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.conn != nil {
		return cmp.Or(w.conn.doubt, w.last, ErrNoReplyYet)
	} else if w.waiting {
		return cmp.Or(p.search.failure, w.last, ErrNoReplyYet)
	}
	return cmp.Or(w.last, ErrNoReplyYet)
}
