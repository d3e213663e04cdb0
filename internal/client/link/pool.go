// Package link is a client's connections to its cluster. It delivers a request until some node answers it.
//
// Small calls go as datagrams, once the pool has a ticket and has seen that they pass (datagrams.go). It then needs no connection.
// The tender gets that ticket (tender.go). Each of these two declares what it needs of the pool, and transports.go joins them to it.
//
// For all else, a pool has one main connection, at first to any node and later to its leader (move.go). A busy pool has more (routes.go).
// Each connection has a goroutine that reads it. Nothing else runs while no reply is owed: the calls that wait
// are the ones that notice silence (conn.go), and that keep a search for another node going (search.go, dial.go).
// The one exception is the slow timers that keep an idle client connected (idle.go).
package link

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// ErrClosed ends the calls of a pool that has been closed.
var ErrClosed = errors.New("the client is closed")

// core is what a pool's parts share: its connections, its datagrams, its tender, its lease and its ration.
type core struct {
	// These never change after the first call.
	rt       host.Runtime
	network  transport.Network
	verifier *proof.Verifier
	memory   Memory // This may be nil.
	Options

	lastArrival atomic.Int64 // A part of a large reply last came then.

	mu      sync.Mutex // This guards the fields below, the state of those parts, and every flow and call.
	closed  bool
	lastTag uint64 // The last request on any connection had this.
	cluster knowledge.Cluster

	// These policies do no I/O, and both transports consult them.
	timing timing
	tries  tries
	search search
	leaver leaver
}

// Pool is safe for concurrent use.
type Pool struct {
	core
	grams  *datagrams // This is nil if every call goes over TLS. The pointer never changes after the first call.
	tender *tender    // This is nil if that is.

	main      *conn              // This is nil if there is no main connection.
	waiting   []*Call            // These calls wait for a main connection.
	absence   host.Signal        // This wakes the goroutine that replaces a lost main connection. It is nil if none runs.
	redials   int                // This counts that goroutine's tries since a connection last lasted.
	closing   host.Signal        // This ends the goroutine that tests an idle connection. It is nil until that runs.
	searcher  host.Signal        // This wakes the goroutine that starts dials. It is nil if none runs.
	givenUp   []*pb.ConnectionID // Their nodes may still hold these connections.
	routes    routes
	mover     mover
	lease     lease
	ration    ration
	redialing redialing

	seekCAAt atomic.Int64 // Until then, seekNewCA starts no renewal.
}

// New returns a pool that dials one of the addresses when it is first used.
// It passes the signing certificates that it receives to the verifier.
func New(rt host.Runtime, network transport.Network, addresses []string, verifier *proof.Verifier) *Pool {
	p := &Pool{core: core{rt: rt, network: network, verifier: verifier, Options: Options{Disowned: new(knowledge.Disowned)}}}
	p.search = search{nodes: &p.cluster.Nodes, timing: &p.timing, tries: &p.tries, asked: true} // It has no memory to ask.
	p.lease.core, p.ration.core = &p.core, &p.core
	p.cluster.Nodes.SetProfile(addresses)
	return p
}

// unlocked runs f, which may wait, without the mutex.
func (c *core) unlocked(f func()) {
	c.mu.Unlock()
	defer c.mu.Lock()
	f()
}

// ready returns the connection to use for a call, or nil if there is none now.
func (p *Pool) ready(w *Call) *conn {
	if c := p.routes.pick(w.at); c != nil && (w.request.GetObject() != "" || isArchivePage(w.request)) {
		return c
	}
	return p.main
}

// waitForMain has a call notified once there is a main connection, or none can be had.
func (p *Pool) waitForMain(w *Call) {
	p.addWaiting(w)
	p.startSearch()
}

func (p *Pool) addWaiting(w *Call) {
	if !w.waiting {
		w.waiting, p.waiting = true, append(p.waiting, w)
	}
}

func (p *Pool) stopWaiting(w *Call) {
	if w.waiting {
		i := slices.Index(p.waiting, w)
		w.waiting, p.waiting = false, slices.Delete(p.waiting, i, i+1)
	}
}

// release wakes the calls that wait for a connection. An error ends them.
func (p *Pool) release(err error) {
	for _, w := range p.waiting {
		w.waiting = false
		w.fail(err, err != nil)
	}
	p.waiting = nil
}

// IsConnected reports whether there is a main connection, on which a node would have announced a new floor.
func (p *Pool) IsConnected() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isConnected()
}

// Close ends every connection and call.
func (p *Pool) Close() {
	if p.AfterClose != nil {
		defer p.AfterClose()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.inTouch()
	if p.closing != nil {
		p.closing.Notify()
	}
	p.stopSearch()
	p.stopMoving(ErrClosed)
	p.release(ErrClosed)
	p.ration.wakeHeld()
	for _, l := range p.routes.leaders {
		if l.cancel != nil {
			l.cancel()
		}
		if l.conn != nil {
			p.drop(l.conn, ErrClosed)
		}
	}
	if p.main != nil {
		p.drop(p.main, ErrClosed)
	}
	if p.grams != nil {
		p.grams.close()
		p.tender.awaitSave()
	}
}

func (c *core) noteAnswered(byDatagram bool) {
	if c.OnAnswer != nil {
		c.OnAnswer(byDatagram)
	}
}

// Runtime returns the one that the pool was made with.
func (p *Pool) Runtime() host.Runtime { return p.rt }
