package transport

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// MaxDial is the longest that a name lookup, a connection and a handshake may take together.
const MaxDial = time.Minute

// AdaptiveDialer is a Network whose time-outs grow to fit a slow name lookup or handshake.
//
// They grow only on evidence. Doubling after each failure would make a dead machine cost every caller a long wait,
// and leave a healed partition to TCP's own back-off. Instead, one dial to an address runs on after its caller
// has given up, to find out how long the answer takes. Later dials are allowed twice that.
type AdaptiveDialer struct {
	rt      host.Runtime
	network Network

	mu        sync.Mutex
	byAddress map[string]*dialHistory
	latest    time.Duration // This is the latest time that any address took to answer. It is the guess for one that never has.
}

type dialHistory struct {
	took    time.Duration // The last answer, which may have been a refusal, took this long. It is 0 after a time-out.
	answers int
	probing bool // A dial with the longest time-out is under way.
}

// NewAdaptiveDialer wraps a network. It remembers every address that it is asked to dial.
func NewAdaptiveDialer(rt host.Runtime, network Network) *AdaptiveDialer {
	return &AdaptiveDialer{rt: rt, network: network, byAddress: map[string]*dialHistory{}}
}

// Allowance is about how long a dial may take by now, whatever time-out its caller asks for.
func (p *AdaptiveDialer) Allowance() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return 2 * p.latest
}

// Dial implements Network. The time-out is the least that it waits. The dial may run on until ctx ends.
func (p *AdaptiveDialer) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (Stream, error) {
	p.mu.Lock()
	h := p.byAddress[address]
	if h == nil {
		h = new(dialHistory)
		p.byAddress[address] = h
	}
	if h.answers == 0 {
		h.took = p.latest
	}
	timeout = max(timeout, 2*h.took)
	probe := !h.probing && timeout < MaxDial
	h.probing = h.probing || probe
	p.mu.Unlock()
	if probe {
		return p.probe(ctx, h, address, role, timeout)
	}
	return p.measure(ctx, h, address, role, timeout)
}

// Plain returns the network underneath, whose dials keep to their time-outs, and say how far they got.
func (p *AdaptiveDialer) Plain() Network { return p.network }

// measure dials, and records how long the answer took.
func (p *AdaptiveDialer) measure(ctx context.Context, h *dialHistory, address string, role pki.Role, timeout time.Duration) (Stream, error) {
	p.mu.Lock()
	start, answers := p.rt.Elapsed(), h.answers
	p.mu.Unlock()
	stream, err := p.network.Dial(ctx, address, role, timeout)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch took := p.rt.Elapsed() - start; {
	case ctx.Err() != nil, h.answers != answers: // The dial was given up, or another has brought fresher news.
	case err != nil && took >= timeout:
		h.took = 0
	default:
		h.took, h.answers, p.latest = took, answers+1, took
	}
	return stream, err
}

// probe waits only for the time-out, but lets the dial run on. A stream that comes too late is closed.
func (p *AdaptiveDialer) probe(ctx context.Context, h *dialHistory, address string, role pki.Role, timeout time.Duration) (Stream, error) {
	var result struct { // p.mu guards this.
		stream          Stream
		err             error
		ended, unwanted bool
	}
	ended := p.rt.NewSignal()
	p.rt.Go(func() {
		stream, err := p.measure(ctx, h, address, role, MaxDial)
		p.mu.Lock()
		defer p.mu.Unlock()
		if result.unwanted && err == nil {
			_ = stream.Close() // Nothing was sent.
		}
		result.stream, result.err, result.ended, h.probing = stream, err, true, false
		ended.Notify()
	})
	ended.Wait(context.Background(), timeout) // The end of ctx ends the dial.
	p.mu.Lock()
	defer p.mu.Unlock()
	if result.ended {
		return result.stream, result.err
	}
	result.unwanted, h.took = true, 0
	return nil, fmt.Errorf("dial %s: %w", address, os.ErrDeadlineExceeded)
}
