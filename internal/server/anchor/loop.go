package anchor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// An anchor is one event loop. In each turn it reads all that has arrived from all its nodes, saves its state with one fsync,
// and writes the replies. Handing that work from goroutine to goroutine would cost more than the work does.

const (
	// busyWait is how long a busy anchor waits in the poller itself, before it goes to sleep. A new connection may wait that long.
	busyWait  = 5 * time.Millisecond
	maxEvents = 256
	readSize  = 16 << 10
)

// loop is the server's connections. All but arrivals belongs to the goroutine that runs it.
type loop struct {
	poller   transport.Poller
	arrivals *host.Mailbox[*caller] // The poller notifies its signal too.
	callers  []*caller              // A caller's token is its place here. A free place is nil.
	requests []request              // These have been read in this turn.
	in, out  []byte
	pace     pace
}

// caller is a node's connection.
type caller struct {
	stream  transport.Stream
	release func()
	socket  transport.Socket // It is nil once the connection is closed.
	token   int
	input   []byte // This is the start of a frame.
	told    int    // This is the edition of the holdings that it was last sent, or 0.
}

type request struct {
	from *caller
	*pb.AnchorRequest
}

// accept exchanges the Hellos, in the stream's own goroutine, and hands the stream to the loop.
func (s *server) accept(ctx context.Context, conns *transport.Conns, stream transport.Stream) {
	if peer := stream.Peer(); peer.Role != pki.Node {
		transport.Refuse(ctx, s.Runtime, stream, fmt.Sprintf("this is an anchor, which serves only nodes, and you are %s", peer))
		return
	}
	conn := transport.NewConn(s.Runtime, stream, &pb.Hello{Purpose: pb.Hello_ANCHOR, Boot: s.boot, TimeMs: s.Runtime.Now().UnixMilli()})
	release := conns.Add(conn, nil)
	hello, err := conn.ReceiveHello()
	if err == nil && hello.Purpose == pb.Hello_ANCHOR && conn.Drain(ctx, 0) == nil {
		s.arrivals.Put(&caller{stream: stream, release: release})
		return
	}
	s.warnOfProtocol(stream, err)
	release()
}

func (s *server) warnOfProtocol(stream transport.Stream, err error) {
	if errors.Is(err, transport.ErrProtocol) {
		s.Logger.Warn("closing a connection", "peer", stream.Peer().Name, "error", err)
	}
}

// run takes turns until ctx ends, or a write to the disk fails.
func (s *server) run(ctx context.Context) error {
	defer s.closeAll()
	s.in = make([]byte, readSize+transport.ReadSlack)
	events := make([]transport.Event, 0, maxEvents)
	for ctx.Err() == nil {
		if events = s.poller.Await(events[:0], busyWait); len(events) == 0 {
			s.poller.Arm()
			s.arrivals.Wait(ctx, host.Forever)
			events = s.poller.Poll(events)
		}
		for _, e := range events {
			if c := s.callers[e.Token]; c != nil {
				s.read(c)
				s.write(c, nil)
			}
		}
		for _, c := range s.arrivals.Take() {
			s.adopt(c)
		}
		began := s.Runtime.Elapsed()
		if err := s.answer(s.requests); err != nil {
			return err
		}
		if round := s.pace.round(began, len(s.requests), len(s.callers)); round > 0 {
			host.Sleep(ctx, s.Runtime, max(began+round-s.Runtime.Elapsed(), 0))
		}
		s.requests = slices.Delete(s.requests, 0, len(s.requests))
	}
	return nil
}

func (s *server) adopt(c *caller) {
	if c.token = slices.Index(s.callers, nil); c.token < 0 {
		c.token, s.callers = len(s.callers), append(s.callers, nil)
	}
	socket, err := s.poller.Add(c.stream, uint32(c.token))
	if err != nil {
		c.release()
		return
	}
	c.socket, s.callers[c.token] = socket, c
	s.read(c)
}

// read adds a connection's whole frames to the turn's requests.
func (s *server) read(c *caller) {
	n, err := c.socket.Read(s.in)
	c.input = append(c.input, s.in[:n]...)
	if err = errors.Join(s.parse(c), err); err != nil {
		s.warnOfProtocol(c.stream, err)
		s.close(c)
	}
}

func (s *server) parse(c *caller) error {
	for {
		size, err := transport.FrameSize(c.input, transport.MaxFrame)
		if err != nil || size == 0 || size > len(c.input) {
			return err
		}
		r := request{c, new(pb.AnchorRequest)}
		if err := r.UnmarshalVT(c.input[transport.FrameHeader:size]); err != nil {
			return fmt.Errorf("%w: malformed frame: %w", transport.ErrProtocol, err)
		}
		s.requests, c.input = append(s.requests, r), slices.Delete(c.input, 0, size)
	}
}

func (s *server) reply(c *caller, reply *pb.AnchorReply) {
	s.out = transport.AppendFrame(s.out[:0], reply, 0)
	s.write(c, s.out)
}

// write also sends on what is left of earlier writes. It closes a connection whose node does not read.
func (s *server) write(c *caller, frame []byte) {
	if c.socket == nil {
		return
	}
	if unsent, err := c.socket.Write(frame); err != nil || unsent > transport.MaxFrame {
		s.close(c)
	}
}

func (s *server) close(c *caller) {
	c.socket.Close()
	c.socket, s.callers[c.token] = nil, nil
	c.release()
}

func (s *server) closeAll() {
	for _, c := range s.callers {
		if c != nil {
			s.close(c)
		}
	}
	s.poller.Close()
}
