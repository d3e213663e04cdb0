// Package rescue is what an admin does about disasters: take and verify a backup (backup.go, verify.go),
// accept the loss of one shard (loss.go), and lay out a whole cluster to be restored (restore.go).
// It runs on a host.Runtime, so the simulator can stop it at any step.
package rescue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Config is what an admin runs on.
type Config struct {
	Runtime   host.Runtime
	Network   transport.Network
	CA        *pki.CA
	Addresses []string
	// OnPool, unless it is nil, is given the connections to those addresses before their first use.
	OnPool func(*link.Pool)
	// Signer signs the backups. They are unsigned if it is nil.
	Signer *pki.Credentials
	// As returns a network on which the admin is a node, to speak to its anchors in its place.
	As func(node string) (transport.Network, error)
	// Progress is called whenever the work has moved on, by one goroutine at a time.
	Progress func(step string)
	// Record brings the admins' record up to date, and adds an entry unless that is nil. It is nil if the cluster keeps none.
	Record func(context.Context, *link.Pool, *pb.RecordEntry) error
}

// Admin speaks to one cluster.
type Admin struct {
	Config
	// Unvouched, if set, is told of those whose IDs the floor of a loss passes only by the clocks, since no anchors had a ceiling for them.
	Unvouched func(names []string)

	dialer   *transport.AdaptiveDialer
	pool     *link.Pool
	election time.Duration // This is known after the first status.
	// unreached says, by node, why the last dial for an offer failed.
	unreached map[uint32]error
	newest    *pb.ClusterMap // No look goes back behind this map.
	removed   []*pb.NodeInfo // A salvage asks these too, though they have left the cluster.
	// In a salvage, these are the unborn children that have logs but no store, and those whose logs it has given up.
	onlyLogs, uselessLogs map[uint32]bool
	// In a salvage, these are the splits that its map lacks, by child, and each node's anchored record, once those have been read.
	splits   map[uint32]split
	anchored map[string]*pb.Record
	// vouched has the nodes of whose anchors most were warm when they were asked.
	vouched map[uint32]bool
	traffic *traffic // This is set during a backup.
	// repeating is set from a frame of a copy that has begun too often, until a frame of any other.
	repeating *atomic.Bool
}

// New returns an admin, which must be closed.
func New(c Config) *Admin {
	dialer := transport.NewAdaptiveDialer(c.Runtime, c.Network)
	c.Network = dialer // The pool's first dial then tells the other dials how long to wait.
	pool := link.New(c.Runtime, c.Network, c.Addresses, proof.NewVerifier(c.CA))
	if c.OnPool != nil {
		c.OnPool(pool)
	}
	return &Admin{Config: c, dialer: dialer, unreached: map[uint32]error{}, pool: pool, repeating: new(atomic.Bool)}
}

// fork returns an admin for another goroutine, which starts from what this one knows. Forks that run together must share the lock.
func (a *Admin) fork(progress *sync.Mutex) *Admin {
	forked := *a
	forked.unreached = maps.Clone(a.unreached)
	forked.Progress = func(step string) {
		progress.Lock()
		defer progress.Unlock()
		a.Progress(step)
	}
	return &forked
}

// Repeating reports whether a backup only copies the same again and again, which is no progress. Any goroutine may call it.
func (a *Admin) Repeating() bool { return a.repeating.Load() }

// Close ends its connections.
func (a *Admin) Close() { a.pool.Close() }

// view is the cluster at one moment.
type view struct{ *pb.ClusterStatus }

// look has each group commit an entry. If the control group did, the map is its own, and has had that layout throughout.
// Otherwise it is the newest that any node which answers has.
func (a *Admin) look(ctx context.Context) (view, error) {
	var behind error
	for try := 1; ; try++ {
		status, err := manage.ClusterStatus(ctx, a.pool)
		if err != nil {
			return view{}, errors.Join(behind, err)
		}
		v := view{status}
		if v.GetMap().GetSettings() == nil {
			return view{}, transport.ErrProtocol
		}
		v.Map.Readdress(v.Moved) // Without the control group, the map never learns where a machine has moved.
		a.election = time.Duration(v.Map.Settings.ElectionTimeoutMs) * time.Millisecond
		if !v.shard(0).GetServing() {
			if v, behind = a.withNewestMap(ctx, v); behind == nil { // Otherwise the nodes pass that map on in time.
				return v, nil
			}
		} else if m, err := manage.ChangeMap(ctx, a.pool, nil); err != nil {
			a.newest = v.Map
			return v, err
		} else if m.Readdress(v.Moved); sameLayout(v.Map, m) {
			v.Map, a.newest = m, m
			return v, nil
		}
		host.Sleep(ctx, a.Runtime, link.Backoff(try))
	}
}

func (v view) shard(id uint32) *pb.ShardStatus { return pb.ByID(v.Shards, id) }

// answers reports whether a node has reported on itself.
func (v view) answers(node uint32) bool { return pb.ByID(v.Nodes, node).GetIncarnation() != 0 }

func (v view) replica(node, shard uint32) *pb.ReplicaStatus {
	for _, r := range pb.ByID(v.Nodes, node).GetReplicas() {
		if r.Shard == shard {
			return r
		}
	}
	return nil
}

func (v view) halted(shard *pb.ShardInfo) bool {
	return slices.ContainsFunc(shard.Members, func(m *pb.Member) bool { return v.replica(m.Node, shard.Id).GetFigures().GetHalted() })
}

func (a *Admin) pause(ctx context.Context, waitingFor string) error {
	if !host.Sleep(ctx, a.Runtime, a.election) {
		return fmt.Errorf("waiting for %s: %w", waitingFor, context.Cause(ctx))
	}
	return nil
}

// These are in election time-outs.
const dialTimeout, frameTimeout = 4, 40

// peer is a connection to one node, which ends if it stands still.
type peer struct {
	*transport.Conn
	hello *pb.Hello
	alive func()
	close func()
	// receiving is set while the admin waits for a frame.
	receiving atomic.Bool
}

func (a *Admin) dial(ctx context.Context, node *pb.NodeInfo, purpose pb.Hello_Purpose) (*peer, error) {
	if node == nil {
		return nil, errors.New("it has been removed")
	}
	conn, err := transport.DialMachine(ctx, a.Runtime, a.Network, node.Address, pki.Identity{Role: pki.Node, Name: node.Name}, purpose, dialTimeout*a.election)
	if err != nil {
		return nil, err
	}
	progress, stop := transport.Watch(ctx, a.Runtime, conn, a.election)
	p := &peer{Conn: conn, alive: func() { progress(frameTimeout * a.election) }, close: func() { stop(); conn.Close() }}
	progress(dialTimeout * a.election)
	if p.hello, err = conn.ReceiveHello(); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *peer) receive(m transport.Incoming) error {
	p.receiving.Store(true)
	defer p.receiving.Store(false)
	p.alive()
	return p.Receive(m, transport.MaxFrame)
}

// keepOpen has both ends of a transfer wait while the admin is busy with a frame, as when its bucket is slow. It ends with the connection.
// A node still gives up on an admin that has stopped, and the admin on a node that leaves it waiting.
func (a *Admin) keepOpen(ctx context.Context, p *peer, log *pb.Offer) {
	heartbeats, period := log.Heartbeats, a.election
	a.Runtime.Go(func() {
		for host.Sleep(ctx, a.Runtime, period) && p.Err() == nil {
			if !p.receiving.Load() {
				p.alive()
			}
			if heartbeats {
				p.Send(new(pb.TransferRequest))
			}
		}
	})
}
