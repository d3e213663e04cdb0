// Package knowledge is what a client has heard of its cluster: the time, the key generation, the nodes, and the terms of renewal.
// Connections and datagrams feed it in the same way, so news reaches a client whichever of them it uses.
//
// The package sends nothing, starts no goroutine and reads no clock. Each "now" is the owner's host.Runtime.Elapsed.
package knowledge

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Cluster is one client's knowledge. The zero value has heard nothing.
//
// It has no lock, and its owner's lock guards it. The exceptions are Now, Clock, KnowsTime and [Nodes.Profile], which read atomic values,
// and [Disowned], which has its own lock because it may wait for a file.
type Cluster struct {
	Keys     Keys
	Nodes    Nodes
	Greeting Greeting

	// clock is the authority's Unix time when now was 0, in microseconds. It is 0 until a node has said.
	clock atomic.Int64
	// floor is the earliest date for a new ID, in milliseconds. It never falls.
	floor atomic.Int64
}

// Source says how a reply has come. The zero value is a datagram from a node that the client only probes.
type Source struct {
	// Connection is nil for a datagram.
	Connection Connection
	// OwnNode says that a datagram is from the node to which the client sends its calls. Only that node's greeting counts.
	OwnNode bool
}

// News is what a reply has shown of the greeting.
type News uint8

const (
	// NoNews means that the client has the greeting, or that the reply says nothing of it.
	NoNews News = iota
	// NewGreeting means that the reply has brought another greeting, which is worth saving.
	NewGreeting
	// MissedGreeting means that the greeting has changed, and that the client must ask for it.
	MissedGreeting
)

// Hear takes a reply or a notice. A datagram must be one that the client expects, since any other may be a replay.
// The list of nodes in it goes to [Nodes.Hear] and [Disowned.Hear] first.
func (c *Cluster) Hear(reply *pb.Reply, from Source, now time.Duration) News {
	isPong := from.Connection == nil && reply.Hello != nil // That may come while the shard is lost, a moment before the loss is accepted.
	if reply.KeyGeneration != 0 && !isPong {
		c.Keys.hear(reply, from.Connection, c.Clock(now), now)
	}
	c.hearTime(reply.Keys.GetTimeMs(), reply.EarliestMs, now)
	if !from.OwnNode {
		return NoNews
	}
	c.HearGreeting(reply.Hello, now)
	return c.Greeting.hear(reply)
}

// HearGreeting takes the greeting with which a connection begins. It may be nil.
func (c *Cluster) HearGreeting(hello *pb.Hello, now time.Duration) {
	c.hearTime(hello.GetTimeMs(), hello.GetEarliestMs(), now)
}

func (c *Cluster) hearTime(timeMs, floorMs int64, now time.Duration) {
	if timeMs > 0 {
		c.clock.Store(time.UnixMilli(timeMs).Add(-now).UnixMicro())
	}
	if floorMs > c.floor.Load() {
		c.floor.Store(floorMs)
	}
}

// KnowsTime reports whether a node has told the authority's time.
func (c *Cluster) KnowsTime() bool { return c.clock.Load() != 0 }

// Clock is the authority's time. Unlike Now it is not raised to a floor, so it dates events, and not IDs.
func (c *Cluster) Clock(now time.Duration) time.Time { return time.UnixMicro(c.clock.Load()).Add(now) }

// Now is the authority's time, if a node has told it. It is never below a floor that one has named.
func (c *Cluster) Now(now time.Duration) (_ time.Time, known bool) {
	known = c.KnowsTime()
	return time.UnixMilli(max(c.Clock(now).UnixMilli(), c.floor.Load())), known
}
