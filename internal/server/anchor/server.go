// Package anchor keeps each node's promises where the node's own disk can't take them back.
// It has both sides: Serve is the anchor process, and Set is a node's view of its anchors.
//
// Anchors never talk to each other. An anchor's disk can be restored too, so after every start
// it is suspect for a node until that node has written its record to it again. A restore that copies files
// leaves traces, by which the anchor knows that it was one: see witness.go.
package anchor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Config is what an anchor runs on.
type Config struct {
	Runtime  host.Runtime
	Listener transport.Listener
	Dir      host.Dir
	Logger   *slog.Logger
	Metrics  *Metrics // This may be nil.
	Identify Identify // This identifies Dir's files. If it is nil, the anchor keeps no witness.
	// NewPoller drives the connections. If it is nil, it is transport.NewGoroutinePoller.
	NewPoller transport.NewPoller
}

// Register writes, into a new anchor's directory, the first record of each node that uses it.
func Register(dir host.Dir, m *pb.ClusterMap, anchorName string) error {
	d, err := openDisk(dir)
	if err != nil {
		return err
	}
	defer d.close()
	if len(d.state.Nodes) > 0 {
		return fmt.Errorf("%s already knows node %q", dir, d.state.Nodes[0].Name)
	}
	for _, node := range m.Nodes {
		if slices.Contains(node.Anchors, anchorName) {
			first := &pb.Record{Version: &pb.Stamp{Counter: 1}, Promises: m.FirstPromises(node.Id), MapVersion: m.Version}
			d.state.Nodes = append(d.state.Nodes, &pb.AnchorState_Node{Name: node.Name, Record: first})
		}
	}
	return d.save()
}

type server struct {
	Config
	disk    *disk
	boot    uint64
	vouched map[voucher]bool
	unsaved bool             // A request of this batch may have changed the state.
	saves   [2]time.Duration // This is how long the last two took. A request may have waited for both.
	loop
}

// voucher is a node that has written since this boot, and the place that it wrote to. A process that is
// given its old address back has missed what was written to the other.
type voucher struct {
	node  string
	moves uint32
}

// Serve runs an anchor until ctx ends, or a write to its disk fails.
func Serve(ctx context.Context, c Config) error {
	defer c.Listener.Close()
	d, err := openPastBadSector(ctx, c.Runtime, c.Dir, c.Logger)
	if err != nil {
		return err
	}
	defer d.close()
	if c.Identify != nil {
		stop, err := witness{c.Dir, c.Identify, d}.start(ctx, c.Runtime, c.Logger)
		if err != nil {
			return fmt.Errorf("cannot check whether %s is a copy: %w", c.Dir, err)
		}
		defer stop()
	}
	c.Metrics = cmp.Or(c.Metrics, new(Metrics))
	s := &server{Config: c, disk: d, boot: host.Random() | 1, vouched: map[voucher]bool{}}
	s.arrivals = host.NewMailbox[*caller](c.Runtime)
	if c.NewPoller == nil {
		c.NewPoller = transport.NewGoroutinePoller
	}
	if s.poller, err = c.NewPoller(c.Runtime, s.arrivals.Signal); err != nil {
		return err
	}
	c.Metrics.Serving.Store(true)
	var conns transport.Conns
	defer conns.Close()
	c.Runtime.Go(func() {
		_ = c.Listener.Serve(func(stream transport.Stream) { s.accept(ctx, &conns, stream) })
	})
	c.Logger.Info("anchor is serving", "nodes", len(d.state.Nodes))
	if err := s.run(ctx); err != nil {
		return fmt.Errorf("cannot write to %s: %w", c.Dir, err)
	}
	return nil
}

// answer handles requests with one fsync, and only then replies.
func (s *server) answer(requests []request) error {
	if len(requests) == 0 {
		return nil
	}
	replies := make([]*pb.AnchorReply, len(requests))
	for i, r := range requests {
		replies[i] = s.handle(r.from.stream.Peer().Name, r.AnchorRequest)
	}
	if s.unsaved {
		began := s.Runtime.Elapsed()
		if err := s.timedSave(); err != nil {
			return err
		}
		s.saves, s.unsaved = [2]time.Duration{s.saves[1], s.Runtime.Elapsed() - began}, false
	}
	for i, r := range requests {
		replies[i].SyncUs = max(s.saves[0].Microseconds(), s.saves[1].Microseconds(), 1)
		// The holdings change only when a node writes for the first time.
		if edition := len(s.vouched) + 1; r.from.told != edition {
			r.from.told, replies[i].Holdings = edition, s.holdings(r.Moves)
		}
		s.reply(r.from, replies[i])
	}
	return nil
}

// holdings lets the running nodes tell an admin which of the others have written to this anchor.
func (s *server) holdings(moves uint32) *pb.AnchorHoldings {
	h := new(pb.AnchorHoldings)
	for _, node := range s.disk.state.Nodes {
		if s.vouched[voucher{node.Name, moves}] {
			h.Written = append(h.Written, node.Name)
		} else if node.Record != nil && node.Copies == 0 {
			h.Kept = append(h.Kept, node.Name)
		}
	}
	return h
}

func (s *server) handle(name string, r *pb.AnchorRequest) *pb.AnchorReply {
	if r.Boot != s.boot {
		return &pb.AnchorReply{Tag: r.Tag, Status: pb.AnchorReply_OTHER_BOOT}
	}
	node := s.node(name)
	if r.Incarnation < node.Claimed || r.Incarnation == node.Claimed && r.Nonce != node.Nonce {
		return &pb.AnchorReply{Tag: r.Tag, Status: pb.AnchorReply_SUPERSEDED, Claimed: node.Claimed}
	}
	if r.Confirm && r.Incarnation == node.Claimed {
		return &pb.AnchorReply{Tag: r.Tag}
	}
	node.Claimed, node.Nonce, s.unsaved = r.Incarnation, r.Nonce, true
	if r.Record == nil {
		node.Moved = latest(node.Moved, r.Moved)
		return &pb.AnchorReply{Tag: r.Tag, Suspect: !s.vouched[voucher{name, r.Moves}], Copied: node.Copies > 0, Record: node.Record, Moved: node.Moved}
	}
	if r.Record.Version.Compare(node.Record.GetVersion()) >= 0 {
		node.Record, s.vouched[voucher{name, r.Moves}] = r.Record, true
		node.Copies = 0
	}
	return &pb.AnchorReply{Tag: r.Tag}
}

// node returns what is stored for a node. After a wipe that is nothing, until the node writes again.
func (s *server) node(name string) *pb.AnchorState_Node {
	state := s.disk.state
	i := slices.IndexFunc(state.Nodes, func(n *pb.AnchorState_Node) bool { return n.Name == name })
	if i < 0 {
		i, state.Nodes = len(state.Nodes), append(state.Nodes, &pb.AnchorState_Node{Name: name})
	}
	return state.Nodes[i]
}
