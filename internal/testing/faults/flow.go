package faults

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// lateOdds is how many datagrams meet a cut for each that waits in some queue, and arrives when it heals.
const lateOdds = 8

// dialUDP opens a socket for datagrams over the link.
func (l *link) dialUDP(ctx context.Context, address string) (net.Conn, error) {
	l.count(&l.tries.Flows)
	raw, err := load.DialerFor("udp", address).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	return &flow{Conn: raw, link: l, closed: make(chan struct{})}, nil
}

// flow is a socket of UDP over a link. A cut drops most of its datagrams, and a lossy link repeats as many as it loses.
// It outlives an era, as a NAT gives it a new port, but the datagrams that were on their way do not.
type flow struct {
	net.Conn
	link    *link
	closed  chan struct{}
	closing sync.Once

	mu      sync.Mutex
	arrived [][]byte // These have been held back, and Read returns them next.
}

func (f *flow) Write(p []byte) (int, error) {
	dialCounts.datagrams.Add(1)
	state := f.link.now()
	if state.out == (weather{}) {
		return f.Conn.Write(p)
	}
	f.suffer(p, state, func(s linkState) weather { return s.out }, func(p []byte) {
		_, _ = f.Conn.Write(p) // It is lost if that fails.
	})
	return len(p), nil
}

func (f *flow) Read(p []byte) (int, error) {
	for {
		if held := f.takeArrived(); held != nil {
			return copy(p, held), nil
		}
		n, err := f.Conn.Read(p)
		switch state := f.link.now(); {
		case errors.Is(err, os.ErrDeadlineExceeded): // That is how arrive ends the wait.
			_ = f.SetReadDeadline(time.Time{})
		case errors.Is(err, net.ErrClosed), state.back == (weather{}):
			return n, err
		case err == nil: // Bad weather loses all of ICMP.
			f.suffer(p[:n], state, func(s linkState) weather { return s.back }, f.arrive)
		}
	}
}

func (f *flow) arrive(p []byte) {
	f.mu.Lock()
	f.arrived = append(f.arrived, p)
	f.mu.Unlock()
	_ = f.SetReadDeadline(time.Now())
}

func (f *flow) takeArrived() (p []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.arrived) > 0 {
		p, f.arrived = f.arrived[0], f.arrived[1:]
	}
	return p
}

// suffer delivers each copy of a datagram that gets through the weather of one direction, when it would arrive.
func (f *flow) suffer(p []byte, sent linkState, direction func(linkState) weather, deliver func([]byte)) {
	w := direction(sent)
	if rand.Float64() < w.Loss || w.Cut && rand.IntN(lateOdds) > 0 {
		return
	}
	p = bytes.Clone(p)
	pass := func() {
		state, open := f.link.await(f.closed, func(s linkState) bool { return !direction(s).Cut || s.era != sent.era })
		if open && state.era == sent.era {
			deliver(p)
		}
	}
	time.AfterFunc(w.Delay, pass)
	if rand.Float64() < w.Loss {
		time.AfterFunc(w.Delay+rand.N(retransmission), pass)
	}
}

// SyscallConn lets the library set the socket's options, as it would on an appliance.
func (f *flow) SyscallConn() (syscall.RawConn, error) { return f.Conn.(syscall.Conn).SyscallConn() }

func (f *flow) Close() error {
	f.closing.Do(func() { close(f.closed) })
	return f.Conn.Close()
}
