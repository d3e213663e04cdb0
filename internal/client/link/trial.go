package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A silent node may only be overloaded, and then the others probably are too. A client that moved its calls would lose its place
// in one queue, and add to another. So it leaves such a node only for one that answers a ping first.

// tryOut ends a dial that has connected while the main connection is silent, and reports whether that was so.
func (p *Pool) tryOut(ctx context.Context, a *attempt, c *conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.mainIsSilent() {
		return false
	}
	signal := p.rt.NewSignal()
	w := &Call{wake: signal, sentAt: p.rt.Elapsed()}
	c.pending[p.sendPing(c, new(pb.Ping))] = w
	p.rt.Go(func() { p.read(c) })
	p.unlocked(func() { signal.Wait(ctx, a.timeout) })
	var err error
	if w.reply == nil || c.pending == nil {
		err = cmp.Or(w.err, errSilent)
	}
	switch wanted, refused := p.search.ended(p.rt.Elapsed(), a, err); {
	case err == nil && wanted:
		p.install(c)
		p.search.succeeded()
		p.checkHome(c)
	case wanted:
		p.passOnRefusal(refused)
		p.afterFailure(refused)
		fallthrough
	default:
		p.drop(c, errSilent)
	}
	p.act()
	return true
}

// passOnRefusal tells the calls on a silent connection that a trial was refused. Their node may only be slow, and the other
// may be wrong. So they end at once only if their own node refuses the client, or most do, and otherwise when their time is up.
func (p *Pool) passOnRefusal(refused error) {
	silent, s := p.main, &p.search
	if refused == nil || silent == nil || !errors.Is(silent.doubt, errSilent) {
		return
	}
	silent.trouble = fmt.Errorf("%w, and another: %w", errSilent, refused)
	if slices.Contains(s.refusers, silent.address) || 2*len(s.refusers) > len(s.nodes.Stable) {
		silent.failAll(refused, true)
		p.drop(silent, errSilent)
	}
}
