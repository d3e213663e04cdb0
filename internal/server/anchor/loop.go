package anchor

import (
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

// loop is the server's connections. All but chores belongs to the goroutine that runs it.
type loop struct {
	poller    transport.Poller
	chores    *host.Mailbox[*chore] // The poller notifies its signal too.
	callers   []*caller             // A caller's token is its place here. A free place is nil.
	listeners []*caller             // These callers only take relays.
	requests  []request             // These have been read in this turn.
	in, out   []byte
	ownRound
}

// caller is a node's connection.
type caller struct {
	name    string
	stream  transport.Stream
	release func()
	socket  transport.Socket // It is nil once the connection is closed.
	token   int
	input   []byte // This is the start of a frame.
	told    int    // This is the server's edition as of the last reply, or 0.
	expires int64  // This is the expiry that it was last told of.

	heard   time.Duration // This is when its last request was handled.
	relayed []*pb.Relayed // These are sent at the end of the turn.
}

type request struct {
	from *caller
	*pb.AnchorRequest
	reply *pb.AnchorReply
}

// chore is work that another goroutine hands to the loop.
type chore struct {
	run  func()
	done host.Signal // This is notified once the effects of run are durable.
}

// do runs a function in the loop, and waits until what it has changed is durable.
// It reports false if the anchor stops first. The function may then still be running.
func (s *server) do(run func()) bool { return s.begin(run).done.Wait(s.ctx, host.Forever) }

// begin is do, without the wait.
func (s *server) begin(run func()) *chore {
	c := &chore{run, s.Runtime.NewSignal()}
	s.chores.Put(c)
	return c
}

// accept exchanges the Hellos, in the stream's own goroutine. It hands a node's stream to the loop, and serves any other itself.
// An anchor knows of no revocations, so of the admins it serves only the first, who can't be revoked.
func (s *server) accept(stream transport.Stream) {
	peer := stream.Peer()
	if peer.Role != pki.Node && peer.Role != pki.Anchor && (peer.Role != pki.Admin || peer.Named) {
		transport.Refuse(s.ctx, s.Runtime, stream, fmt.Sprintf("this is an anchor, which serves only nodes and anchors, and the first admin, and you are %s", peer))
		return
	}
	conn := transport.NewConn(s.Runtime, stream, &pb.Hello{Purpose: pb.Hello_ANCHOR, Boot: s.boot.Load(), TimeMs: s.Runtime.Now().UnixMilli()})
	release := s.conns.Add(conn, nil)
	hello, err := conn.ReceiveHello()
	switch {
	case err != nil:
	case hello.Purpose == pb.Hello_ANCHOR && peer.Role == pki.Node && conn.Drain(s.ctx, 0) == nil:
		s.do(func() { s.adopt(&caller{name: peer.Name, stream: stream, release: release}) })
		return
	case hello.Purpose == pb.Hello_ANCHOR_PEER && peer.Role == pki.Anchor:
		err = s.answerGreetings(conn)
	case hello.Purpose == pb.Hello_ANCHOR_ADMIN && peer.Role != pki.Anchor:
		err = s.answerCall(conn, hello.Level)
	}
	s.warnOfProtocol(stream, err)
	release()
}

func (s *server) warnOfProtocol(stream transport.Stream, err error) {
	if errors.Is(err, transport.ErrProtocol) {
		s.Logger.Warn("closing a connection", "peer", stream.Peer().Name, "error", err)
	}
}

// run takes turns until the context ends, or a write to the disk fails.
func (s *server) run() error {
	defer s.poller.Close()
	defer s.closeCallers()
	s.in = make([]byte, readSize+transport.ReadSlack)
	events := make([]transport.Event, 0, maxEvents)
	for s.ctx.Err() == nil {
		if events = s.poller.Await(events[:0], busyWait); len(events) == 0 {
			s.poller.Arm()
			s.chores.Wait(s.ctx, host.Forever)
			events = s.poller.Poll(events)
		}
		for _, e := range events {
			if c := s.callers[e.Token]; c != nil {
				s.read(c)
				s.write(c, nil)
			}
		}
		if err := s.turn(s.chores.Take(), s.Runtime.Elapsed()); err != nil {
			return err
		}
		s.requests = slices.Delete(s.requests, 0, len(s.requests))
	}
	return nil
}

// turn does the chores and handles the requests with one fsync, and only then replies.
// If the mode has changed meanwhile, the nodes' connections are closed, and no reply reaches them.
func (s *server) turn(chores []*chore, began time.Duration) error {
	for _, c := range chores {
		c.run()
	}
	for i, r := range s.requests {
		if r.from.heard = began; r.Listen {
			s.requests[i].reply = s.addListener(r.from)
		} else {
			s.requests[i].reply = s.handle(r.from.name, r.AnchorRequest)
		}
	}
	if err := s.settle(); err != nil || s.unsaved {
		return err
	}
	held := s.Runtime.Elapsed() - began
	for _, r := range s.requests {
		s.passOn(r)
	}
	for _, c := range s.callers {
		if c != nil && c.relayed != nil {
			s.reply(c, &pb.AnchorReply{Relayed: c.relayed})
			c.relayed = nil
		}
	}
	for _, r := range s.requests {
		r.reply.SyncUs, r.reply.HeldUs = max(slices.Max(s.saves[:]).Microseconds(), 1), held.Microseconds()
		r.reply.RoundUs = s.round.Microseconds()
		s.reply(r.from, r.reply)
	}
	for _, c := range chores {
		c.done.Notify()
	}
	s.reviewRound(began)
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
		r := request{from: c, AnchorRequest: new(pb.AnchorRequest)}
		if err := r.UnmarshalVT(c.input[transport.FrameHeader:size]); err != nil {
			return fmt.Errorf("%w: malformed frame: %w", transport.ErrProtocol, err)
		}
		s.requests, c.input = append(s.requests, r), slices.Delete(c.input, 0, size)
	}
}

// reply adds the life and the certificate's expiry, if they have changed since the connection's last one.
func (s *server) reply(c *caller, reply *pb.AnchorReply) {
	if c.told != s.edition {
		reply.Life = s.describeLife()
	}
	c.told = s.edition
	if s.Expires != nil {
		if at := s.Expires().UnixMilli(); at != c.expires {
			reply.ExpiresMs, c.expires = at, at
		}
	}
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
	s.listeners = slices.DeleteFunc(s.listeners, func(other *caller) bool { return other == c })
	c.release()
}

func (s *server) closeCallers() {
	for _, c := range s.callers {
		if c != nil {
			s.close(c)
		}
	}
}
