package frontend

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A fleet's connection is used so seldom that none of its state is in the processor's cache. That state lies in a dozen
// allocations which point to each other. So a loop keeps a list of them, and loads those of several connections at once.

// prefetchGroup is how many connections or calls are loaded together. They fit in the nearest caches.
const prefetchGroup = 16

// footprint is the memory beside its Conn that a connection's requests touch.
type footprint struct {
	socket transport.Footprint
	owner  [4]host.Region
}

// OwnerTouches names up to four regions that the Handler reads for each of the connection's calls. It comes before Serve.
func (c *Conn) OwnerTouches(regions ...host.Region) { copy(c.footprint.owner[:], regions) }

// prefetchReads loads what reading some connections will touch.
func (l *loop) prefetchReads(events []transport.Event) {
	for _, e := range events {
		host.Prefetch(host.RegionOf(l.conns[e.Token]))
	}
	for _, e := range events {
		if c := l.conns[e.Token]; c != nil {
			host.Prefetch(host.RegionOf(c.account))
			host.Prefetch(c.footprint.owner[:]...)
			host.Prefetch(c.footprint.socket.Both[:]...)
			host.Prefetch(c.footprint.socket.Reading[:]...)
		}
	}
}

// prefetchWrites loads what replying to some connections will touch.
func prefetchWrites(conns ...*Conn) {
	for _, c := range conns {
		host.Prefetch(host.RegionOf(c))
	}
	for _, c := range conns {
		host.Prefetch(host.RegionOf(c.account), host.RegionOfSlice(c.signers), c.footprint.owner[0])
		host.Prefetch(c.footprint.socket.Both[:]...)
		host.Prefetch(c.footprint.socket.Writing[:]...)
	}
}

// prefetchCalls loads calls that have returned, which other cores wrote last.
func prefetchCalls(calls []*call.Call) {
	for _, c := range calls {
		host.Prefetch(host.RegionOf(c))
	}
	for _, c := range calls {
		host.Prefetch(host.RegionOfSlice(c.StatementBuffer()), host.RegionOfString(c.Result.Statement.Object), host.RegionOf(c.Request))
	}
}

// prefetchVisits loads what answering some calls by datagram will touch. The loop has served thousands of others since they came.
func (l *loop) prefetchVisits(calls []*call.Call) {
	var room [prefetchGroup]*visit
	visits := room[:0]
	for _, c := range calls {
		if r, ok := c.Replier.(*received); ok && r.visit != nil {
			host.Prefetch(host.RegionOf(&r.back))
			visits = append(visits, r.visit)
		}
	}
	for _, v := range visits {
		host.Prefetch(host.RegionOf(v))
	}
	for _, v := range visits {
		host.Prefetch(host.RegionOf(v.account), host.RegionOfSlice(v.calls), host.RegionOfString(v.holder.Who.Name), host.RegionOf(l.port.passes.place(v.id)))
	}
}
