package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// NewGoroutinePoller returns a Poller that works on any Stream and any Runtime, at the cost of a reading goroutine for each socket.
// The simulator uses it, and so do systems without epoll.
func NewGoroutinePoller(rt host.Runtime, wake host.Signal) (Poller, error) {
	return &goroutinePoller{rt: rt, wake: wake}, nil
}

type goroutinePoller struct {
	rt   host.Runtime
	wake host.Signal

	mu    sync.Mutex         // This guards the sockets' fields too.
	ready []*goroutineSocket // These have an event to report, oldest first.
}

type goroutineSocket struct {
	poller *goroutinePoller
	stream Stream
	token  uint32
	taken  host.Signal // The loop has taken what had arrived, or has closed the socket.
	polled host.Signal // A poll has reported it. This is nil unless it stands in for a port.

	arrived           []byte // This points into the reading goroutine's buffer.
	queued            []byte // These bytes wait for the write that is under way.
	writing           int    // This is the size of that write, or 0.
	readErr, writeErr error
	paused, closed    bool
	withinRecord      bool
	listed            bool // It is in the poller's ready list.
}

func (p *goroutinePoller) Add(stream Stream, token uint32) (Socket, error) {
	s := &goroutineSocket{poller: p, stream: stream, token: token, taken: p.rt.NewSignal()}
	if secured, ok := stream.(*tlsStream); ok {
		s.followRecords(secured.raw)
	}
	p.rt.Go(s.receive)
	return s, nil
}

// AddPort lists a stand-in for the port whenever datagrams wait, and looks again once a poll has reported it.
func (p *goroutinePoller) AddPort(port Port, token uint32) error {
	s := &goroutineSocket{poller: p, token: token, polled: p.rt.NewSignal()}
	p.rt.Go(func() {
		for port.Await() {
			p.mu.Lock()
			s.announce()
			p.mu.Unlock()
			s.polled.Wait(context.Background(), time.Second) // The time-out ends this goroutine if the loop has stopped.
		}
	})
	return nil
}

func (p *goroutinePoller) Poll(events []Event) []Event {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := min(len(p.ready), cap(events)-len(events))
	for _, s := range p.ready[:n] {
		if s.listed = false; !s.closed {
			events = append(events, Event{Token: s.token, Failed: s.writeErr != nil || s.readErr != nil})
		}
		if s.polled != nil {
			s.polled.Notify()
		}
	}
	p.ready = slices.Delete(p.ready, 0, n)
	return events
}

func (p *goroutinePoller) Unread(events []Event) []Event {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.ready {
		if !s.closed && len(events) < cap(events) {
			events = append(events, Event{Token: s.token})
		}
	}
	return events
}

func (p *goroutinePoller) Await(events []Event, _ time.Duration) []Event { return p.Poll(events) }

func (p *goroutinePoller) Arm() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.ready) > 0 {
		p.wake.Notify()
	}
}

func (*goroutinePoller) Close() {}

// announce lists the socket for the next Poll. The caller holds the lock.
func (s *goroutineSocket) announce() {
	if p := s.poller; !s.listed && !s.closed {
		s.listed, p.ready = true, append(p.ready, s)
		p.wake.Notify()
	}
}

// receive is the reading goroutine. It stays one read ahead of the loop.
func (s *goroutineSocket) receive() {
	for buffer, more := make([]byte, 2<<10), true; more; {
		n, err := s.stream.Read(buffer)
		s.poller.mu.Lock()
		if s.arrived, s.readErr = buffer[:n], err; err != nil || !s.paused {
			s.announce()
		}
		for err == nil && len(s.arrived) > 0 && !s.closed {
			s.poller.mu.Unlock()
			s.taken.Wait(context.Background(), host.Forever)
			s.poller.mu.Lock()
		}
		more = err == nil && !s.closed
		s.poller.mu.Unlock()
		if n == len(buffer) && n < 16<<10 {
			buffer = make([]byte, 2*n)
		}
	}
}

func (s *goroutineSocket) Read(p []byte) (int, error) {
	s.poller.mu.Lock()
	defer s.poller.mu.Unlock()
	n := copy(p, s.arrived)
	if s.arrived = nil; n > 0 {
		s.taken.Notify()
	}
	return n, s.readErr
}

func (s *goroutineSocket) Write(p []byte) (int, error) {
	s.poller.mu.Lock()
	defer s.poller.mu.Unlock()
	if s.writing > 0 || len(p) == 0 {
		s.queued = append(s.queued, p...)
	} else {
		batch := slices.Clone(p)
		s.writing = len(batch)
		s.poller.rt.Go(func() { s.send(batch) })
	}
	return s.writing + len(s.queued), s.writeErr
}

// send is the writing goroutine, which runs only while there are bytes to send.
func (s *goroutineSocket) send(batch []byte) {
	for len(batch) > 0 {
		_, err := s.stream.Write(batch)
		s.poller.mu.Lock()
		if batch, s.queued = s.queued, nil; err != nil {
			batch, s.writeErr = nil, err
		}
		s.writing = len(batch)
		s.announce()
		s.poller.mu.Unlock()
	}
}

func (*goroutineSocket) Footprint() Footprint { return Footprint{} }

func (s *goroutineSocket) WithinRecord() bool {
	s.poller.mu.Lock()
	defer s.poller.mu.Unlock()
	return s.withinRecord
}

func (s *goroutineSocket) Pause(paused bool) {
	s.poller.mu.Lock()
	defer s.poller.mu.Unlock()
	if s.paused = paused; !paused && (len(s.arrived) > 0 || s.readErr != nil || s.withinRecord) {
		s.announce()
	}
}

func (s *goroutineSocket) Close() {
	s.poller.mu.Lock()
	s.closed = true
	s.poller.mu.Unlock()
	s.taken.Notify()
	_ = s.stream.Close()
}
