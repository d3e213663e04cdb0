package machine

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	// window is how many bytes may be unread before a writer waits.
	window = 256 << 10
	// packet is the most that always arrives at once.
	packet = 1400
	// retransmission is how long TCP waits before it first sends a lost packet again.
	retransmission = 200 * time.Millisecond
)

// Pipe is one direction of a connection.
type Pipe struct {
	From, To *Process
	// Dialed says that From has made the connection.
	Dialed bool
	Back   *Pipe
	// OnWrite, if set, sees the bytes as they leave. It may keep them.
	OnWrite func([]byte)
	// Rate, if set, is how many bytes it carries in a second.
	Rate int
	// Proxied says that a proxy acknowledges its bytes, whether or not they arrive.
	Proxied bool

	world          *World
	sender         pki.Identity // who From has shown itself to be
	number         int          // of the connection
	flying         []chunk
	arrived        []byte
	arrivedAt      time.Duration
	unread         int // flying and arrived
	held           int
	busyUntil      time.Duration // when all that is flying has left, at its Rate
	timer          timer
	closed         bool  // From has closed its end, or died
	end            error // what To reads after arrived
	reader, writer *task
}

// chunk is some bytes, or the end of the stream.
type chunk struct {
	due  time.Duration
	data []byte
	end  error
}

func (w *World) connect(dialer, listener *Process) *Pipe {
	w.connections++
	out := &Pipe{From: dialer, To: listener, Dialed: true, world: w, number: w.connections}
	back := &Pipe{From: listener, To: dialer, world: w, number: w.connections, Back: out}
	out.Back, out.timer.fire, back.timer.fire = back, out.advance, back.advance
	w.pipes = append(w.pipes, out, back)
	if w.OnConnect != nil {
		w.OnConnect(out)
	}
	return out
}

// Hold keeps back whatever has not arrived, until release is called. It arrives then,
// even if its sender has closed the connection or died. Holding both directions for good is a black hole.
func (p *Pipe) Hold() (release func()) {
	p.held++
	return func() {
		p.held--
		p.advance()
	}
}

// Closed reports whether From has closed its end.
func (p *Pipe) Closed() bool { return p.closed }

// Reset breaks the connection. Both ends learn of it at once, and what has not arrived is lost.
func (p *Pipe) Reset() {
	for _, side := range []*Pipe{p, p.Back} {
		side.flying, side.end = nil, syscall.ECONNRESET
		p.world.wake(side.reader)
		p.world.wake(side.writer)
	}
}

func (p *Pipe) send(c chunk) {
	c.due = p.world.now + p.world.around(p.world.Latency) + p.From.Machine.Delay + p.world.roundTrip(p.From.Machine, p.To.Machine)/2
	c.due += between(p.From.Machine, p.To.Machine).carry(2+len(c.data)/packet, p.world.now) // One packet is the acknowledgement.
	loss := max(p.From.Machine.Loss, p.To.Machine.Loss)
	for wait := retransmission; loss > 0 && p.world.Chance(loss); wait *= 2 {
		c.due += wait
	}
	if p.Rate > 0 && c.end == nil {
		p.pace(c)
	} else {
		p.flying = append(p.flying, c)
	}
	p.advance()
}

// pace sends bytes at the pipe's Rate, in pieces the size of a TLS record.
func (p *Pipe) pace(c chunk) {
	now := p.world.now
	for piece := range slices.Chunk(c.data, 16<<10) {
		p.busyUntil = max(p.busyUntil, now) + time.Duration(len(piece))*time.Second/time.Duration(p.Rate)
		p.flying = append(p.flying, chunk{due: p.busyUntil + c.due - now, data: piece})
	}
}

// advance delivers what is due, in order, and sets the timer for the rest.
func (p *Pipe) advance() {
	w := p.world
	for len(p.flying) > 0 && p.timer.place == 0 && p.held == 0 && !w.isCut(p.From.Machine, p.To.Machine) {
		c := p.flying[0]
		if c.due > w.now {
			w.schedule(&p.timer, c.due-w.now)
			return
		}
		if w.dropsBytes(p, len(c.data)) {
			return
		}
		p.flying = p.flying[1:]
		switch {
		case p.end != nil:
		case c.end != nil:
			p.end = c.end
			w.wake(p.Back.writer)
		case p.Back.closed:
			// Nobody reads. The answer is a reset, from a machine that is up, or once it is.
			p.Back.send(chunk{end: syscall.ECONNRESET})
		default:
			p.arrived, p.arrivedAt = append(p.arrived, c.data...), w.now
		}
		w.wake(p.reader)
	}
}

func (p *Pipe) close(tellPeer bool) {
	if p.closed {
		return
	}
	p.closed = true
	if tellPeer {
		p.send(chunk{end: io.EOF})
	}
	p.world.wake(p.writer)
	p.world.wake(p.Back.reader)
}

// stream is the end of a connection that writes to out.
type stream struct{ out *Pipe }

func (s stream) Peer() pki.Identity { return s.out.Back.sender }

// Export is for transport.ExporterOf.
func (s stream) Export(label string, context []byte, length int) ([]byte, error) {
	secret, err := hkdf.Key(sha256.New, fmt.Append(nil, "connection ", s.out.number), context, label, length)
	if w := s.out.world; err == nil && w.OnExport != nil && !s.out.Dialed {
		w.OnExport(s.Peer(), secret)
	}
	return secret, err
}

// Delivery is for transport.DeliveryOn.
func (s stream) Delivery(silence time.Duration) transport.Delivery {
	switch out := s.out; {
	case out.world.now-out.Back.arrivedAt < silence:
		return transport.Moving
	case len(out.flying) == 0 || out.Proxied:
		return transport.Delivered
	case out.world.now-out.flying[0].due >= silence:
		return transport.Stalled
	}
	return transport.Moving
}

func (s stream) Close() error {
	s.out.close(true)
	return nil
}

func (s stream) Read(b []byte) (int, error) {
	in := s.out.Back
	for !s.out.closed && len(in.arrived) == 0 && in.end == nil {
		in.world.block(context.Background(), &in.reader, host.Forever)
	}
	if s.out.closed {
		return 0, net.ErrClosed
	}
	if len(in.arrived) == 0 {
		return 0, in.end
	}
	n := copy(b, in.arrived)
	in.arrived, in.unread = in.arrived[n:], in.unread-n
	in.world.wake(in.writer)
	return n, nil
}

func (s stream) Write(b []byte) (int, error) {
	out := s.out
	for !out.closed && out.Back.end == nil && out.unread > window {
		out.world.block(context.Background(), &out.writer, host.Forever)
	}
	if out.closed {
		return 0, net.ErrClosed
	}
	if out.Back.end != nil {
		return 0, syscall.EPIPE
	}
	data := slices.Clone(b)
	out.world.noteBytes(data)
	out.unread += len(data)
	first := 0
	if len(data) > packet { // in two parts, so that a fault can come between them
		first = 1 + out.world.Rand.IntN(len(data)-1)
		out.send(chunk{data: data[:first]})
	}
	if out.send(chunk{data: data[first:]}); out.OnWrite != nil {
		out.OnWrite(data)
	}
	return len(b), nil
}
