// Package nodeenv holds what all the parts of one running node share: its ID, its clocks, its lifetime and its time-outs.
//
// It knows none of those parts. Package node makes the Env and stops it, and any goroutine may use it.
package nodeenv

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Env is one run of a node. Its fields are set before the first goroutine starts, and never change.
type Env struct {
	ID      uint32
	Runtime host.Runtime
	Clock   *clock.Clock // This is the cluster's time, while Runtime has the machine's.
	Logger  *slog.Logger
	// Map returns the newest map that the node has learned.
	Map func() *pb.ClusterMap
	// Access is the node's copy of the access log.
	Access *accesslog.Copy
	// Addresses are those of machines that have moved, which the map may not have yet.
	Addresses pb.Addresses
	// LongestTurn returns the longest turn of an event loop since its last call.
	LongestTurn func() time.Duration
	// Election is the election time-out, which sets every other wait between machines.
	Election time.Duration
	// Crowded says that the machine has at least two nodes for each core.
	Crowded bool
	// ServesOldLevels is as in node.Config.
	ServesOldLevels bool
	// Health knows how quick the node and its peers are.
	Health *health.Judge

	// Ctx ends when Stop is called. The node then closes Conns, and waits for Goroutines.
	Ctx        context.Context
	Stop       context.CancelCauseFunc
	Goroutines *host.Group
	Conns      transport.Conns
	// Dialer is the network. It allows more time for a dial after slow ones.
	Dialer *transport.AdaptiveDialer

	standstill
	stretch atomic.Int64 // This is how much longer than usual the node waits. Only MeasureLoad writes it.
	moved   sync.Map     // By name, this has the *pb.NewAddress that a node has last given as its own.
}

// New returns the environment of a node that starts from a map. The caller replaces Map if it learns newer ones.
func New(id uint32, first *pb.ClusterMap, rt host.Runtime, network transport.Network, logger *slog.Logger) *Env {
	e := &Env{
		ID: id, Runtime: rt, Clock: clock.New(rt), Logger: logger, Map: func() *pb.ClusterMap { return first },
		LongestTurn: func() time.Duration { return 0 },
		Election:    time.Duration(first.Settings.ElectionTimeoutMs) * time.Millisecond,
		Goroutines:  host.NewGroup(rt), Dialer: transport.NewAdaptiveDialer(rt, network),
	}
	e.Health, e.Access = health.New(e.Election), accesslog.New(rt, logger)
	e.Access.FollowMap(first)
	e.Ctx, e.Stop = context.WithCancelCause(context.Background())
	return e
}

// Start runs a goroutine whose failure stops the node.
func (e *Env) Start(fn func() error) {
	e.Goroutines.Go(func() {
		if err := fn(); err != nil {
			e.Stop(err)
		}
	})
}

// Sleep returns false if the node stops first.
func (e *Env) Sleep(d time.Duration) bool { return host.Sleep(e.Ctx, e.Runtime, d) }

// RouteTimeout is how long a call may look for its shard's leader.
func (e *Env) RouteTimeout() time.Duration { return 7 * e.Election }

// Dial connects to another machine. Release closes the connection, and so does the node's stop.
func (e *Env) Dial(who pki.Identity, address string, purpose pb.Hello_Purpose) (conn *transport.Conn, release func(), err error) {
	hello := &pb.Hello{Purpose: purpose, ReportsProgress: purpose == pb.Hello_REQUESTS} // The notices tell a slow link from a dead one.
	conn, err = transport.DialWithHello(e.Ctx, e.Runtime, e.Dialer, e.locate(who.Name, address), who, hello, 3*e.Timeout())
	if err != nil {
		return nil, nil, err
	}
	return conn, e.Conns.Add(conn, nil), nil
}

// locate returns where a machine is now. A peer keeps the address from the first map that had it, so the map has the say
// about a node that has moved.
func (e *Env) locate(name, address string) string {
	m := e.Map()
	moves := m.Anchor(name).GetMoves()
	if n := m.NodeNamed(name); n.GetMoves() > 0 {
		address, moves = n.Address, n.Moves
	}
	if news := e.Addresses.News(name, address, moves); news != nil {
		address, moves = news.Address, news.Moves
	}
	if own, ok := e.moved.Load(name); ok {
		return pb.Addresses{own.(*pb.NewAddress)}.Locate(name, address, moves)
	}
	return address
}

// NoteMove takes a node's word for where it is now. The control group may need that node before it can change the map.
// With no address of its own, it is where the map says.
func (e *Env) NoteMove(name string, own *pb.NewAddress) {
	if own.GetName() == name {
		e.moved.Store(name, own)
	} else {
		e.moved.Delete(name)
	}
}

// DialNode is Dial for a node of the map.
func (e *Env) DialNode(node *pb.NodeInfo, purpose pb.Hello_Purpose) (conn *transport.Conn, release func(), err error) {
	return e.Dial(pki.Identity{Role: pki.Node, Name: node.Name}, node.Address, purpose)
}

// Await waits for something that takes a round trip or two and a few writes, and reports whether it has come about in time.
// It allows for slow writes, since a caller that tries again may start them all afresh. Writes that never end earn no time.
func (e *Env) Await(condition func() bool) bool {
	const writes = 16
	for pause, began := time.Millisecond/2, e.Runtime.Elapsed(); !condition(); pause = min(pause+pause/2, e.Election/4) {
		if e.Runtime.Elapsed()-began > e.RouteTimeout()+writes*e.Health.Own().LastWrite || !e.Sleep(pause) {
			return false
		}
	}
	return true
}
