package link

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// This file is where a pool's two transports meet. It chooses one for each try, and tells the connections what befalls the datagrams.

// maxAdded bounds what a request gains after its call has been made.
const maxAdded = 32

// UseDatagrams lets small calls go without a connection. The store may be nil. It comes before the first call.
func (p *Pool) UseDatagrams(credentials *pki.Credentials, store TicketStore) {
	p.grams = &datagrams{
		core: &p.core, conns: p, listener: p, lease: &p.lease, ration: &p.ration,
		path: path{timing: &p.timing, tries: &p.tries},
	}
	p.tender = &tender{core: &p.core, pool: p, grams: p.grams, credentials: credentials, store: store}
	p.grams.tickets = p.tender
}

// usesDatagrams reports whether small calls go that way now.
func (p *Pool) usesDatagrams() bool { return p.grams != nil && p.grams.isProven() }

// takesDatagram chooses the transport of a try. A call that datagrams could never have carried keeps the connection open.
func (p *Pool) takesDatagram(w *Call, now time.Duration) bool {
	g := p.grams
	if g == nil {
		return false
	}
	p.tender.reviewTicket(now)
	small := !w.needsTLS && (w.commit != nil || w.request.GoesByDatagram()) && w.size < datagram.MaxParts*datagram.MaxSize
	switch {
	case !small || w.request.GetRead().GetContents() && now < g.largeUntil:
	case g.path.stage == unproven:
		g.chosen.Store(false)
		return false
	case !g.ticket.Fits(datagram.Header{Signers: make([]uint64, datagram.MaxSigners)}, w.size+maxAdded):
	case len(g.pending) == maxLate || len(g.pending) >= maxUnderWay && (p.main != nil || !g.isLate(now)):
		g.busyUntil = now + busyFor
	case !p.isBusy(now):
		g.chosen.Store(true)
		return true
	}
	g.chosen.Store(false)
	p.tender.keepOpen(now)
	return false
}

func (p *Pool) isBusy(now time.Duration) bool {
	return now < p.grams.busyUntil && p.main != nil && p.main.doubt == nil
}

// reviewDatagram is review for a try that goes as datagrams. It returns no time to wait if the try has ended, or has gone over to TLS.
func (p *Pool) reviewDatagram(ctx context.Context, w *Call, now time.Duration) (wait time.Duration) {
	g := p.grams
	if ctx.Err() != nil && w.err == nil {
		if now-g.ended.sentAt > 2*longSearch {
			g.ended = endedCall{tag: w.tag, sentAt: w.sentAt}
		}
		w.err = g.datagramTrouble()
	}
	if ctx.Err() != nil || w.err != nil {
		g.dropDatagram(w)
		return 0
	}
	wait = g.watchPath(now)
	if g.path.stage == dark {
		wait = min(wait, p.seekConnection(w, now))
	}
	if !w.byDatagram {
		return 0
	}
	w.due = now + wait
	return wait
}

// seekConnection has a call on a dark path test the main connection, or wait for one. It returns how soon to look again.
func (p *Pool) seekConnection(w *Call, now time.Duration) time.Duration {
	c := p.main
	if c != nil && c.doubt == nil && p.grams.path.losesTo(c.heardAt()) {
		p.grams.fallBack(now)
		return 0
	}
	p.waitForMain(w)
	if c == nil {
		return never
	}
	if c.owedSince <= c.heardAt() {
		c.owedSince = now
	}
	return p.watch(c, now)
}

// probeInTurn gives the search's next turn to a probe of an unproven path, if that is due, and reports whether it has.
// Datagrams may pass again while TCP does not.
func (p *Pool) probeInTurn() bool {
	g, now := p.grams, p.rt.Elapsed()
	if g == nil || g.ticket == nil || g.path.stage != unproven || !p.isSought() || !p.search.yieldsToProbe() {
		return false
	}
	g.closeFlows()
	g.address = g.otherAddress()
	g.probe(g.ownFlow(), now)
	p.tender.wake()
	return true
}

// pathWentDark tests the main connection, since its answer would show that only datagrams fail.
func (p *Pool) pathWentDark() {
	if c := p.main; c != nil {
		c.sendPing(new(pb.Ping))
	}
}

// pathRecovered ends the search for a connection, unless other calls need one.
func (p *Pool) pathRecovered() {
	if p.isSought() {
		p.wakeSearcher()
		return
	}
	p.search.succeeded()
	p.stopSearch()
	if p.mainIsSilent() {
		p.drop(p.main, errSilent)
	}
}

// pathFailed sees that an idle client gets a connection, since no datagram will bring it news.
func (p *Pool) pathFailed() {
	if p.main == nil {
		p.stayInTouch()
	}
}

// pathProven moves the calls that TLS has let down to a path that has just been proven.
func (p *Pool) pathProven() {
	if p.lacksMain() {
		if p.mainIsSilent() {
			p.drop(p.main, errSilent)
		}
		p.inTouch()
		p.release(nil)
		p.wakeSearcher()
	}
}

// pathMoves tests or drops a main connection that has been silent too, just before the datagrams move to a flow.
func (p *Pool) pathMoves(f *flow, now time.Duration) {
	g := p.grams
	if c := p.main; c != nil && c.address == g.address && c.address != f.address && g.path.outlasts(c.heardAt()) && len(c.pending) == 0 {
		c.doubt = errSilent
		p.drop(c, errSilent) // The next call that needs a connection would only wait for that one too.
	} else if c != nil && f.rescues && c.heardAt() < g.path.owedSince && c.ping.tag == 0 {
		// The connection may have died too. A ping now spares the next call the time to find that out.
		c.ping.tag, c.ping.sentAt, c.ping.behind = c.sendPing(new(pb.Ping)), now, 0
		c.owedSince = now
	}
}

// KeepConnection keeps the main connection open while it is idle, until the result is called.
func (p *Pool) KeepConnection() (release func()) {
	p.tender.countKeepers(1)
	return func() { p.tender.countKeepers(-1) }
}

// Backlog is how much longer a call by datagram may well take, by what its node and the network have lately shown.
// One that is made anew goes to the end of the same queues.
func (p *Pool) Backlog() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usesDatagrams() {
		return 0
	}
	path, now := &p.grams.path, p.rt.Elapsed()
	return max(path.busyUntil-now, 0) + 4*p.tries.queue
}
