package faults

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// weather is what a link does to one direction of its connections. They are TCP, so a cut holds
// bytes back and delivers them when it heals, and a loss costs a retransmission. For datagrams, see flow.
type weather struct {
	Cut   bool
	Delay time.Duration
	Loss  float64 // the share of writes that wait for a retransmission
}

const (
	retransmission = 200 * time.Millisecond
	// resetOdds is how many losses there are for each that breaks its connection.
	resetOdds = 20
	// maxHeld is how many writes a link holds back before the writer has to wait.
	maxHeld = 256
)

// link is the path from one machine to another. Its zero value is sound.
type link struct {
	mu      sync.Mutex
	state   linkState
	changed chan struct{} // closed at the next change; nil if nobody waits
	// greeted has the open connections on which a node has answered the handshake, and when it did.
	greeted map[*conn]int64
	tries   tries
	// A node first held a watch by a lease at leasedAt, in the era leasedIn.
	leasedAt int64
	leasedIn int
}

// tries counts the sockets that a link has opened.
type tries struct{ Flows, Dials int }

func (l *link) tried() tries {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tries
}

func (l *link) count(kind *int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	*kind++
}

type linkState struct {
	out, back weather
	era       int // connections from earlier eras are dead: they carry nothing, and report nothing
	// abandonedBefore keeps the sockets of earlier eras open for good, so that the other end never learns of their end.
	abandonedBefore int
}

func (l *link) change(edit func(*linkState)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit(&l.state)
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

func (l *link) set(out, back weather) { l.change(func(s *linkState) { s.out, s.back = out, back }) }

// heal ends all weather. With sever, the connections that lived through it stay dead, as they do
// when a NAT has forgotten them.
func (l *link) heal(sever bool) {
	l.change(func(s *linkState) {
		if s.out, s.back = (weather{}), (weather{}); sever {
			s.era++
		}
	})
}

func (l *link) now() linkState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state
}

// noteLeased records the first time since the link was last stranded that a node has said that it holds a watch by a lease.
func (l *link) noteLeased() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leasedAt == 0 || l.leasedIn != l.state.era {
		l.leasedAt, l.leasedIn = now(), l.state.era
	}
}

// heldSince returns that time, or when a node answered the oldest connection that is still alive, if that is earlier.
func (l *link) heldSince() (since int64, connected bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leasedAt != 0 && l.leasedIn == l.state.era {
		since, connected = l.leasedAt, true
	}
	for c, at := range l.greeted {
		if c.era == l.state.era && (!connected || at < since) {
			since, connected = at, true
		}
	}
	return since, connected
}

func (c *conn) noteGreeted(greeted bool) {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.greeted == nil {
		l.greeted = map[*conn]int64{}
	}
	if l.greeted[c] = now(); !greeted {
		delete(l.greeted, c)
	}
}

// await returns the link's state once it is ready, or false if done closes first.
func (l *link) await(done <-chan struct{}, ready func(linkState) bool) (linkState, bool) {
	for {
		l.mu.Lock()
		state := l.state
		if ready(state) {
			l.mu.Unlock()
			return state, true
		}
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mu.Unlock()
		select {
		case <-changed:
		case <-done:
			return state, false
		}
	}
}

// dial connects over the link. While it is cut, the SYN is sent again after 1, 2, 4... seconds.
func (l *link) dial(ctx context.Context, address string) (net.Conn, error) {
	l.count(&l.tries.Dials)
	state := l.now()
	for wait := time.Second; state.out.Cut || state.back.Cut; wait *= 2 {
		if !sleep(ctx, wait) {
			return nil, ctx.Err()
		}
		state = l.now()
	}
	if !sleep(ctx, state.out.Delay+state.back.Delay) {
		return nil, ctx.Err()
	}
	raw, err := load.DialerFor("tcp", address).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	dialCounts.connections.Add(1)
	return &conn{Conn: raw, link: l, era: state.era, closed: make(chan struct{})}, nil
}

// sleep reports whether it slept to the end.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// conn is a connection over a link. It costs no goroutine until it first meets bad weather.
// What was written before Close still arrives, however late: a dead process's requests do too.
type conn struct {
	net.Conn
	link     *link
	era      int
	closed   chan struct{}
	closing  sync.Once
	received atomic.Int64

	mu   sync.Mutex
	used bool        // something has been written
	held chan packet // nil while writes go straight out
}

type packet struct {
	data []byte
	sent time.Time
}

func (c *conn) Write(p []byte) (int, error) {
	state := c.link.now()
	c.mu.Lock()
	if !c.used {
		c.used = true
		dialCounts.handshakes.Add(1)
	}
	if c.held == nil && (state.out != weather{} || state.era != c.era) {
		c.held = make(chan packet, maxHeld)
		go c.deliver(c.held)
	}
	held := c.held
	c.mu.Unlock()
	if held == nil {
		return c.Conn.Write(p)
	}
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	case held <- packet{bytes.Clone(p), time.Now()}:
		return len(p), nil
	}
}

// deliver sends what is held, and closes the socket once the connection is closed and nothing is left.
func (c *conn) deliver(held chan packet) {
	defer func() { _ = c.closeSocket() }()
	for {
		var p packet
		select {
		case p = <-held:
		case <-c.closed:
			if len(held) == 0 {
				return
			}
			continue
		}
		state, _ := c.link.await(nil, func(s linkState) bool { return !s.out.Cut || s.era != c.era })
		if state.era == c.era {
			c.suffer(state.out, p.sent)
			_, _ = c.Conn.Write(p.data) // the reader reports a broken connection
		}
	}
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if received := c.received.Add(int64(n)); err != nil || received > mostSigns && received-int64(n) <= mostSigns {
		c.noteGreeted(err == nil)
	}
	state, open := c.link.await(c.closed, func(s linkState) bool { return !s.back.Cut && s.era == c.era })
	if !open {
		return 0, net.ErrClosed
	}
	if state.back != (weather{}) {
		c.suffer(state.back, time.Now())
	}
	return n, err
}

// suffer waits until bytes that were sent at a time would arrive.
func (c *conn) suffer(w weather, sent time.Time) {
	if rand.Float64() < w.Loss {
		if sent = sent.Add(retransmission); rand.IntN(resetOdds) == 0 {
			_ = c.Conn.Close()
		}
	}
	time.Sleep(time.Until(sent.Add(w.Delay)))
}

// SyscallConn lets the library set the socket's options, as it would on an appliance.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.Conn.(syscall.Conn).SyscallConn() }

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closing.Do(func() {
		if close(c.closed); c.used {
			countEnd(c.received.Load())
		}
	})
	if c.held == nil {
		return c.closeSocket()
	}
	return c.SetReadDeadline(time.Now())
}

// abandoned holds the sockets that must stay open, since the collector would close them.
var abandoned sync.Map

func (c *conn) closeSocket() error {
	if c.era >= c.link.now().abandonedBefore {
		return c.Conn.Close()
	}
	abandoned.Store(c.Conn, true)
	return c.SetReadDeadline(time.Now())
}
