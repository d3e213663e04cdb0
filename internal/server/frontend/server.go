// Package frontend serves the connections and the datagrams that carry requests, on a few event loops.
//
// A loop works in rounds. It reads every connection that is ready, and passes each request to its Handler, which hands
// them on as one batch for each shard. Answered calls come back to the same loop, which signs all their statements
// together and writes each connection's replies at once. An idle connection has no goroutine and no buffer.
//
// Who owns what:
//   - A connection and its socket belong to one loop (loop.go, input.go, output.go). Other goroutines use only Push, and a call's Replier.
//   - A call belongs to one goroutine at a time. The last answers it, once, and must not touch it or its request afterwards.
//   - Every byte that a connection makes the node hold is charged to a budget, from the read until the reply is written.
//     A connection without credit is not read (budget.go).
//   - Each loop has its own share of the datagrams, and they are charged to the same budget (datagrams.go).
package frontend

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Config is what a Server runs on.
type Config struct {
	Runtime   host.Runtime
	NewPoller transport.NewPoller // If this is nil, it is transport.NewGoroutinePoller.
	Loops     int
	Limits    Limits
	Pace      *host.Pace
	Datagrams Datagrams
	// RunningSince returns when the process was last paused until. If it is nil, it never was.
	RunningSince func(now time.Duration) time.Duration
	// NewHandler is called once for each loop.
	NewHandler func() Handler
	// Signer returns what to sign with, and Certificate the certificate of any signer that a reply names.
	Signer      func() *pki.Credentials
	Certificate func(signer uint64) []byte
	// Poison overwrites a request's bytes once it is answered, so that a test fails if anything still points into them.
	// It costs a pass over each request, and is for the simulator and the race detector. See journal/event-loops.md.
	Poison bool
}

// Handler is what one loop serves. Its methods run on that loop, and must never wait.
type Handler interface {
	// Handle takes a call over.
	Handle(*Conn, *call.Call)
	// HandleDatagram does so for a call that has come with a ticket. The sender lasts as long as the call.
	HandleDatagram(*access.Sender, *call.Call)
	// Flush passes on the calls that Handle has gathered.
	Flush()
	// Complete makes the Reply of a call that has its Result. It returns false if it has taken the call over instead.
	Complete(*call.Call) bool
	// Replying sees each connection's call last, just before its reply is written.
	Replying(*Conn, *call.Call)
	// ReplyingByDatagram does so for the others.
	ReplyingByDatagram(*call.Call)
	// Broken says that a connection has broken the protocol. Nothing more is read from it, and it is closed a moment later.
	Broken(*Conn, error)
	// Closed is the last that is heard of a connection, though its calls may still be under way.
	Closed(*Conn)
}

// Server is a node's event loops.
type Server struct {
	Config
	budget budget
	loops  []*loop
	next   atomic.Uint64

	startedAt       time.Duration
	replays         *replays
	servesDatagrams atomic.Bool
}

// Start runs the loops as goroutines of the group until ctx ends. They then close their connections.
func Start(ctx context.Context, goroutines *host.Group, c Config) (*Server, error) {
	if c.NewPoller == nil {
		c.NewPoller = transport.NewGoroutinePoller
	}
	pb.PrepareScreen()
	s := &Server{Config: c, budget: budget{Limits: c.Limits}, startedAt: c.Runtime.Elapsed(), replays: newReplays()}
	for i := range c.Loops {
		l, err := newLoop(s)
		if err != nil {
			for _, p := range c.Datagrams.Ports[min(i, len(c.Datagrams.Ports)):] {
				p.Close()
			}
			return nil, err
		}
		if i < len(c.Datagrams.Ports) {
			l.port.unread = c.Datagrams.Ports[i]
		}
		s.loops = append(s.loops, l)
		goroutines.Go(func() { l.run(ctx) })
	}
	return s, nil
}

// NewConn prepares to serve a stream whose Hellos have been exchanged. Owner is for the Handler.
func (s *Server) NewConn(stream transport.Stream, owner any) *Conn {
	l := s.loops[s.next.Add(1)%uint64(len(s.loops))]
	return &Conn{Owner: owner, stream: stream, caller: caller{loop: l, payer: payer{budget: &s.budget, replyGuess: firstReplyGuess}}}
}

// ConnectionCalls counts the calls that clients have sent on connections.
func (s *Server) ConnectionCalls() (calls uint64) {
	for _, l := range s.loops {
		calls += l.connectionCalls.Load()
	}
	return calls
}

// Held is the number of bytes that the node's clients make it hold.
func (s *Server) Held() int { return int(s.budget.held.Load()) }
