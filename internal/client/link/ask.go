package link

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file has the ways to make a call and wait for it.

// Await is Signal.Wait for the owner of calls, which blame a node if their time runs out.
func Await(ctx context.Context, signal host.Signal, timeout time.Duration) {
	await(ctx, signal, timeout)
}

// Call makes a call, and waits for its result.
func (p *Pool) Call(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	return p.CallWith(ctx, request, nil)
}

// CallWith is Call with the commit of NewCall.
func (p *Pool) CallWith(ctx context.Context, request *pb.Request, commit []byte) (*pb.Reply, error) {
	signal := p.rt.NewSignal()
	w := p.NewCall(ctx, request, commit, signal)
	for {
		reply, wait, err := w.Advance(ctx)
		if reply != nil || err != nil {
			return reply, err
		}
		Await(ctx, signal, wait)
	}
}

// Ask is Call, with an error for any status but OK. That comes with the reply.
func (p *Pool) Ask(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	reply, err := p.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, StatusError(reply)
}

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
