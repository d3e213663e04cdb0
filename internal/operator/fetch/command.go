package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	// listPage is the most objects in one answer.
	listPage = 1000
	// logChunk is about the most bytes of the access log in one frame.
	logChunk             = 1 << 20
	dialLimit, dialPause = 20 * time.Second, 100 * time.Millisecond
)

// Command is the restore's end of the calls. It waits for a node for as long as that takes.
type Command struct {
	Runtime host.Runtime
	// Network shows the certificate that the nodes take as their commander's.
	Network transport.Network
	// Progress is called a few times a second.
	Progress func(step string)

	// The rest is not for Start. Run is random, and tells this run of the command from every other.
	Run string
	// Link gives one for an object of the source, and BucketCAs is as in pb.FetchCall.
	Source    blob.Store
	Link      func(ctx context.Context, name string) (string, error)
	BucketCAs []byte
}

// NodeError is a node's own account of its failure. It says nothing of the source, which the node may see through a mirror that lags.
type NodeError struct {
	Node, Failure string
	// damagedSegment is as in pb.FetchReport.
	damagedSegment string
}

func (e *NodeError) Error() string { return fmt.Sprintf("%s reports: %s", e.Node, e.Failure) }

// Fetched is what all nodes have verified.
type Fetched struct {
	// Shards has one for each of the map's, after the control group.
	Shards []*pb.FetchResult_Shard
	// RootKeys has the IDs of each node's, by name.
	RootKeys map[string][]string
}

// peer is one node, and the latest that is known of it. Either may be nil.
type peer struct {
	*pb.NodeInfo
	report  atomic.Pointer[pb.FetchReport]
	trouble atomic.Pointer[string]
}

// Fetch returns once every node of a map has verified the stores of its order, and those of each shard agree.
// It fails with an archive.DamagedError only for damage that it has read itself.
func (c Command) Fetch(ctx context.Context, m *pb.ClusterMap, orders map[string]*pb.FetchOrder) (*Fetched, error) {
	return c.fetch(ctx, m, orders, &pb.FetchClaim{Run: c.Run}, describeFetching)
}

func (c Command) fetch(ctx context.Context, m *pb.ClusterMap, orders map[string]*pb.FetchOrder, claim *pb.FetchClaim, describe func([]*peer) string) (*Fetched, error) {
	peers, err := c.withEach(ctx, m.Nodes, describe, func(ctx context.Context, p *peer, s *session) error {
		if s == nil {
			return errHasMap(p)
		}
		call := &pb.FetchCall{Order: orders[p.Name], BucketCas: c.BucketCAs, Claim: claim}
		for {
			report, err := s.exchange(call)
			if err != nil || report.Result != nil {
				return err
			}
			call = new(pb.FetchCall)
			if call.Answers, err = c.answer(ctx, report.Questions); err != nil {
				return err
			}
		}
	})
	if failure, ok := errors.AsType[*NodeError](err); ok && failure.damagedSegment != "" {
		return nil, c.checkDamage(ctx, failure, orders[failure.Node].GetArchive())
	} else if err != nil {
		return nil, err
	}
	return compare(m, orders, peers)
}

// checkDamage reads the segment that a node has called damaged. It returns the damage if that is the archive's, and otherwise the node's failure.
func (c Command) checkDamage(ctx context.Context, failure *NodeError, pinned *pb.FetchOrder_Archive) error {
	c.Progress("reading " + failure.damagedSegment)
	ca, err := pki.ParseCA(pinned.GetCa())
	if err == nil {
		err = archive.CheckSegment(ctx, c.Source, ca, failure.damagedSegment, archive.TrustFormerCA(pinned.TrustFormerCa))
	}
	switch {
	case err == nil:
		return fmt.Errorf("%w. That segment is sound when this command reads it, so the node sees another copy of the archive, or one that lags", failure)
	case errors.As(err, new(*archive.DamagedError)):
		return err
	}
	return fmt.Errorf("%w. This command could not check that: %w", failure, err)
}

// compare makes sure that the replicas of each shard start alike.
func compare(m *pb.ClusterMap, orders map[string]*pb.FetchOrder, peers []*peer) (*Fetched, error) {
	all, first, firstNode := &Fetched{RootKeys: map[string][]string{}}, map[uint32]*pb.FetchResult_Shard{}, map[uint32]string{}
	for _, p := range peers {
		report, order := p.report.Load(), orders[p.Name]
		if !slices.Equal(report.Result.Order, digestOf(order)) || len(report.Result.Shards) != len(order.Shards) {
			return nil, fmt.Errorf("%s has not fetched what it was told to: run the same release there as here", p.Name)
		}
		all.RootKeys[p.Name] = report.RootKeys
		for i, shard := range order.Shards {
			if result := report.Result.Shards[i]; first[shard.Id] == nil {
				first[shard.Id], firstNode[shard.Id] = result, p.Name
			} else if !result.EqualVT(first[shard.Id]) {
				return nil, fmt.Errorf("%s and %s have different copies of shard %d: stop them, empty their data directories, and start them again",
					firstNode[shard.Id], p.Name, shard.Part.Shard.Id)
			}
		}
	}
	for _, shard := range m.Shards[1:] {
		all.Shards = append(all.Shards, first[shard.Id])
	}
	return all, nil
}

func (c Command) answer(ctx context.Context, questions []*pb.FetchQuestion) (answers []*pb.FetchAnswer, err error) {
	for _, q := range questions {
		a := &pb.FetchAnswer{Id: q.Id}
		if q.List {
			a.Objects, err = c.list(ctx, q)
		} else {
			a.Link, err = c.Link(ctx, q.Name)
		}
		if err != nil {
			return nil, err
		}
		answers = append(answers, a)
	}
	return answers, nil
}

func (c Command) list(ctx context.Context, q *pb.FetchQuestion) (page []*pb.FetchAnswer_Object, _ error) {
	for object, err := range c.Source.List(ctx, q.Name, q.After) {
		if err != nil {
			return nil, err
		}
		if page = append(page, &pb.FetchAnswer_Object{Name: object.Name, Size: object.Size}); len(page) == listPage {
			break
		}
	}
	return page, nil
}

// Start gives each node the map and the access log, unless it runs already. Bind must have succeeded for that map.
func (c Command) Start(ctx context.Context, start *pb.FetchStart) error {
	describe := func([]*peer) string { return givingMap }
	_, err := c.withEach(ctx, start.Map.Nodes, describe, func(ctx context.Context, p *peer, s *session) error {
		if s == nil {
			return nil
		}
		s.conn.Send(&pb.FetchCall{Order: start.Orders[p.Name], Start: true})
		frame, size := new(pb.FetchStart), 0
		for _, change := range start.AccessLog {
			if frame.AccessLog, size = append(frame.AccessLog, change), size+len(change); size < logChunk {
				continue
			}
			s.conn.Send(frame)
			if err := s.conn.Drain(ctx, logChunk); err != nil {
				return brokenError{err}
			}
			frame, size = new(pb.FetchStart), 0
		}
		s.conn.Send(frame)
		report, err := s.exchange(&pb.FetchStart{Map: start.Map})
		if err == nil && !report.Started {
			err = transport.ErrProtocol
		}
		return err
	})
	return err
}

// brokenError is the failure of a connection. The work is repeated on another.
type brokenError struct{ error }

// withEach does some work with all nodes, side by side, until one fails. The session is nil if the node has its map.
func (c Command) withEach(ctx context.Context, nodes []*pb.NodeInfo, describe func([]*peer) string, work func(context.Context, *peer, *session) error) ([]*peer, error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var peers []*peer
	var unfinished atomic.Int64
	unfinished.Store(int64(len(nodes)))
	workers, errFinished := host.NewGroup(c.Runtime), errors.New("finished")
	for _, node := range nodes {
		p := &peer{NodeInfo: node}
		peers = append(peers, p)
		workers.Go(func() {
			err := c.try(ctx, p, work)
			for errors.As(err, new(brokenError)) && host.Sleep(ctx, c.Runtime, dialPause) {
				p.trouble.Store(new(err.Error()))
				err = c.try(ctx, p, work)
			}
			if err != nil {
				end(err)
			} else if unfinished.Add(-1) == 0 {
				end(errFinished)
			}
		})
	}
	for host.Sleep(ctx, c.Runtime, reportEvery) {
		c.Progress(describe(peers) + describeTrouble(peers))
	}
	workers.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errFinished) {
		return nil, err
	}
	return peers, nil
}

type session struct {
	*peer
	conn     *transport.Conn
	progress func(timeout time.Duration)
}

// try does the work on one connection.
func (c Command) try(ctx context.Context, p *peer, work func(context.Context, *peer, *session) error) error {
	conn, err := transport.DialMachine(ctx, c.Runtime, c.Network, p.Address, pki.Identity{Role: pki.Node, Name: p.Name}, pb.Hello_FETCH, dialLimit)
	if err != nil {
		return brokenError{err}
	}
	defer conn.Close()
	progress, stop := transport.Watch(ctx, c.Runtime, conn, reportEvery)
	defer stop()
	progress(silenceLimit)
	hello, err := conn.ReceiveHello()
	if err != nil {
		return brokenError{err}
	}
	p.trouble.Store(nil)
	if hello.Purpose != pb.Hello_FETCH {
		return work(ctx, p, nil)
	}
	return work(ctx, p, &session{p, conn, progress})
}

func (s *session) exchange(call transport.Outgoing) (*pb.FetchReport, error) {
	s.progress(silenceLimit)
	s.conn.Send(call)
	report := new(pb.FetchReport)
	if err := s.conn.Receive(report, transport.MaxFrame); err != nil {
		return nil, brokenError{err}
	}
	if report.Taken {
		return nil, fmt.Errorf("%s: %w", s.Name, ErrTaken)
	}
	if report.Failure != "" {
		return nil, &NodeError{s.Name, report.Failure, report.DamagedSegment}
	}
	s.report.Store(report)
	return report, nil
}

// describeFetching gives the time that the slowest node has left, once each has a pace.
func describeFetching(peers []*peer) string {
	var done float64
	var verified int
	var left time.Duration
	paced := true
	for _, p := range peers {
		r := p.report.Load()
		if r.GetResult() != nil {
			done, verified = done+1, verified+1
			continue
		}
		own := rescue.TimeLeft(time.Duration(r.GetElapsedMs())*time.Millisecond, r.GetDoneBytes(), r.GetTotalBytes())
		share := min(float64(r.GetDoneBytes())/float64(max(r.GetTotalBytes(), 1)), 1)
		done, left, paced = done+share, max(left, own), paced && (own > 0 || share == 1)
	}
	text := fmt.Sprintf("fetching: %d%%, and %d of %d nodes have verified their shards", int(100*done)/len(peers), verified, len(peers))
	if paced && left > 0 {
		text += fmt.Sprintf(", about %s left", left)
	}
	return text
}

// describeTrouble names the nodes that don't answer, and says why the first does not.
func describeTrouble(peers []*peer) string {
	var names []string
	var why *string
	for _, p := range slices.Backward(peers) {
		if trouble := p.trouble.Load(); trouble != nil {
			names, why = append(names, p.Name), trouble
		}
	}
	if slices.Reverse(names); why == nil {
		return ""
	}
	return fmt.Sprintf(". Waiting for %s (%s)", strings.Join(names, ", "), *why)
}
