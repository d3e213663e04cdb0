package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	// A node that has no question answers a call after reportEvery.
	reportEvery = 250 * time.Millisecond
	// Either end closes a connection that is silent for silenceLimit.
	silenceLimit = time.Minute
)

// Node is a node that has no map yet.
type Node struct {
	Runtime  host.Runtime
	Listener transport.Listener
	Logger   *slog.Logger
	// Commander is the name in the certificate of the restore's command. The node knows of no revocations, so it serves nobody else.
	Commander string
	LogDir    host.Dir
	// Stores is what they have in common. Its Dir exists, and holds them all.
	Stores store.Config
	// Links takes the certificates of pb.FetchCall.
	Links func(cas []byte) (LinkReader, error)
	// RootKeys returns the IDs of those in the folder.
	RootKeys func() []string
	// SaveMap durably puts the first map in the folder.
	SaveMap func(*pb.ClusterMap) error

	// A new connection closes the latest. Whoever has the turn owns the fields after it.
	latest  atomic.Pointer[transport.Conn]
	turn    *host.Semaphore
	job     *job
	started bool
	// displaced has the runs whose claims others have replaced. They are refused, so two commands don't take turns for ever.
	displaced []string
}

// job is the work on one order.
type job struct {
	order  []byte // This is its digest.
	source *source
	began  time.Duration
	stop   context.CancelFunc
	worker *host.Group
	// These count bytes.
	done, total atomic.Int64
	// outcome has the result or the failure, once the work has ended.
	outcome atomic.Pointer[pb.FetchReport]
}

// Run serves the command, and closes the listener. It reports whether the node has saved its map before ctx ended.
func (n *Node) Run(ctx context.Context) (started bool, err error) {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	n.turn = host.NewSemaphore(n.Runtime, 1)
	listening := host.NewGroup(n.Runtime)
	listening.Go(func() {
		defer finish()
		err = n.Listener.Serve(func(stream transport.Stream) { n.accept(ctx, stream, finish) })
	})
	n.Runtime.NewSignal().Wait(ctx, host.Forever)
	_ = n.Listener.Close() // Serve reports any failure.
	listening.Wait()
	defer n.turn.Enter(context.WithoutCancel(ctx))()
	n.endJob()
	return n.started, err
}

func (n *Node) accept(ctx context.Context, stream transport.Stream, finish func()) {
	who := stream.Peer()
	if who.Role != pki.Admin { // A refusal would end a client's calls and watches, which should wait as for a node that is down.
		_ = stream.Close()
		return
	}
	if !who.FirstAdmin() || who.Name != n.Commander {
		transport.Refuse(ctx, n.Runtime, stream, "this node waits for its restore to finish")
		return
	}
	conn := transport.NewConn(n.Runtime, stream, &pb.Hello{Purpose: pb.Hello_FETCH})
	defer conn.Close()
	if earlier := n.latest.Swap(conn); earlier != nil {
		earlier.Close()
	}
	defer n.turn.Enter(ctx)()
	if ctx.Err() != nil {
		return
	}
	progress, stop := transport.Watch(ctx, n.Runtime, conn, reportEvery)
	defer stop()
	receive := func(m transport.Incoming) error {
		progress(silenceLimit)
		return conn.Receive(m, transport.MaxFrame)
	}
	err := n.serve(ctx, conn, receive)
	if n.started {
		finish()
	} else if ctx.Err() == nil {
		n.Logger.Info("the restore's command has left", "reason", err)
	}
}

// serve answers calls until the connection ends.
func (n *Node) serve(ctx context.Context, conn *transport.Conn, receive func(transport.Incoming) error) error {
	for hello, first := new(pb.Hello), true; ; first = false {
		call := new(pb.FetchCall)
		if first {
			if err := receive(hello); err != nil {
				return err
			}
		}
		if err := receive(call); err != nil {
			return err
		}
		var failure error
		switch {
		case hello.Purpose != pb.Hello_FETCH, first != (call.Order != nil), !first && (n.job == nil || call.Start):
			return transport.ErrProtocol
		case call.Start:
			start, err := receiveStart(receive)
			if err != nil {
				return err
			}
			failure = n.start(call.Order, start)
		case first:
			failure = n.takeOrder(ctx, call)
		}
		if failure != nil {
			conn.Send(&pb.FetchReport{Failure: failure.Error(), Taken: errors.Is(failure, ErrTaken)})
		} else {
			conn.Send(n.report(ctx, call.Answers))
		}
	}
}

func receiveStart(receive func(transport.Incoming) error) (*pb.FetchStart, error) {
	start := new(pb.FetchStart)
	for start.Map == nil {
		frame := new(pb.FetchStart)
		if err := receive(frame); err != nil {
			return nil, err
		}
		start.AccessLog, start.Map = append(start.AccessLog, frame.AccessLog...), frame.Map
	}
	return start, nil
}

func (n *Node) start(order *pb.FetchOrder, start *pb.FetchStart) error {
	n.endJob()
	err := n.takeMap(order, start)
	n.started = err == nil
	return err
}

// takeOrder goes on with a job that has the same order, unless that has failed.
func (n *Node) takeOrder(ctx context.Context, call *pb.FetchCall) error {
	if err := n.takeClaim(call.Claim, call.OnlyIfLatest); err != nil {
		return err
	}
	digest := digestOf(call.Order)
	if n.job != nil && bytes.Equal(n.job.order, digest) && n.job.outcome.Load().GetFailure() == "" {
		return nil
	}
	n.endJob()
	links, err := n.Links(call.BucketCas)
	if err != nil {
		return fmt.Errorf("the bucket's CA bundle: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	j := &job{
		order: digest, source: &source{rt: n.Runtime, links: links, news: n.Runtime.NewSignal()},
		began: n.Runtime.Elapsed(), stop: stop, worker: host.NewGroup(n.Runtime),
	}
	n.job = j
	n.Logger.Info("fetching", "shards", len(call.Order.Shards))
	j.worker.Go(func() {
		result, err := n.fill(ctx, call.Order, j.source, func(done, total int64) {
			j.total.Store(total)
			j.done.Store(done)
		})
		j.outcome.Store(outcomeOf(result, err))
		j.source.news.Notify()
		if err != nil {
			n.Logger.Error("the fetching has failed", "error", err)
		} else {
			n.Logger.Info("every shard is verified, and waits for the old cluster's end", "took", n.Runtime.Elapsed()-j.began)
		}
	})
	return nil
}

func outcomeOf(result *pb.FetchResult, err error) *pb.FetchReport {
	if err == nil {
		return &pb.FetchReport{Result: result}
	}
	outcome := &pb.FetchReport{Failure: err.Error()}
	if damage, ok := errors.AsType[*archive.DamagedError](err); ok {
		outcome.DamagedSegment = damage.Segment
	}
	return outcome
}

func (n *Node) endJob() {
	if n.job != nil {
		n.job.stop()
		n.job.worker.Wait()
		n.job = nil
	}
}

// report takes a call's answers, and waits a little for something to say.
func (n *Node) report(ctx context.Context, answers []*pb.FetchAnswer) *pb.FetchReport {
	if n.started {
		return &pb.FetchReport{Started: true}
	}
	j := n.job
	j.source.answer(answers)
	if len(j.source.questions()) == 0 && j.outcome.Load() == nil {
		j.source.news.Wait(ctx, reportEvery)
	}
	outcome := j.outcome.Load()
	return &pb.FetchReport{
		Questions: j.source.questions(), DoneBytes: j.done.Load(), TotalBytes: j.total.Load(), ElapsedMs: (n.Runtime.Elapsed() - j.began).Milliseconds(),
		Result: outcome.GetResult(), Failure: outcome.GetFailure(), DamagedSegment: outcome.GetDamagedSegment(), RootKeys: n.RootKeys(),
	}
}
