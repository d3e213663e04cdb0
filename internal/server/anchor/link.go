package anchor

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	redialAfter  = 50 * time.Millisecond
	maxDoublings = 5
)

var errSilent = errors.New("it does not answer")

// link is a node's connection to one anchor. The Set's lock guards it.
type link struct {
	*pb.AnchorInfo
	greeting *transport.Conn // This connection is open, and is waiting for the Hello.
	conn     *transport.Conn // This is nil unless the anchor's boot is known.
	boot     uint64          // This is the boot of the anchor at the other end of conn.
	level    uint32          // This is the feature level of its build.
	expires  int64           // This is the end of its certificate in milliseconds, as this connection has told it, or 0.
	problem  string          // This says why conn is nil.

	owed  int           // The anchor owes this many answers.
	heard time.Duration // This is when the wait for the next answer began.
	// timeouts counts the connections that were closed for silence since the anchor last stored a record promptly.
	// Each doubles the time that it is given, since it may only be slow.
	timeouts int

	// The answers that a link holds all came on conn, and so from one life.
	claim  *pb.AnchorReply // This is the anchor's answer in the current round.
	fenced uint64          // This boot has answered a sufficient round of this incarnation, while the node had no record.
	roster uint64          // This is the last boot that answered a sufficient round.
	sent   uint64          // This is the highest counter sent on conn.
	stored uint64          // This is the highest counter that the anchor has acknowledged.

	written bool                  // The anchor has acknowledged a record on conn.
	life    *pb.AnchorLife        // This is the latest report that came on conn.
	refusal pb.AnchorReply_Status // If this is set, the anchor serves no node for as long as conn lasts.
	current bool                  // The life is warm, and no other link has heard of a later one in its place.

	spare  bool          // It is not of those that get every record.
	sentAt time.Duration // This is when it was last sent one.
	delay  delay
	round  time.Duration // This is what its latest reply has asked for.

	zone     string        // This is as in the newest map.
	distance time.Duration // This is that of its zone.
	trip     roundTrip

	found   uint32 // This is the highest count of moves that has been passed to Found.
	history health.Anchor
	linkConfirmations
	linkTrials
}

func (l *link) listed() bool { return l.roster != 0 && l.roster == l.boot }

func (l *link) disconnect(problem string) {
	if l.conn != nil {
		l.conn.Close()
	}
	l.conn, l.problem, l.owed, l.sent = nil, problem, 0, 0
	l.claim, l.stored, l.life, l.refusal, l.current = nil, 0, nil, 0, false
	l.written, l.delay, l.trip, l.linkConfirmations = false, delay{}, roundTrip{}, linkConfirmations{}
	l.linkTrials, l.round = linkTrials{}, 0
}

func (s *Set) keepConnected(ctx context.Context, l *link) {
	for {
		err := s.runConnection(ctx, l)
		s.mu.Lock()
		l.greeting = nil
		l.disconnect(err.Error())
		s.compareRanks()
		s.measureDistances()
		s.wakeTriers()
		s.mu.Unlock()
		if !host.Sleep(ctx, s.Runtime, host.Jitter(redialAfter)) {
			return
		}
	}
}

// runConnection runs one connection until it fails.
func (s *Set) runConnection(ctx context.Context, l *link) error {
	s.mu.Lock()
	dialed := l.AnchorInfo
	s.mu.Unlock()
	address := s.Addresses.Locate(dialed.Name, dialed.Address, dialed.Moves)
	conn, err := transport.DialMachine(ctx, s.Runtime, s.Network, address, pki.Identity{Role: pki.Anchor, Name: dialed.Name}, pb.Hello_ANCHOR, s.Timeout)
	if err != nil {
		return err
	}
	defer s.conns.Add(conn, nil)()
	s.mu.Lock()
	l.greeting, l.heard = conn, s.Runtime.Elapsed()
	s.mu.Unlock()
	hello, err := conn.ReceiveHello()
	if err != nil {
		return err
	}
	s.mu.Lock()
	if l.AnchorInfo != dialed {
		s.mu.Unlock()
		return errors.New("it has moved")
	}
	l.greeting, l.conn, l.boot, l.level = nil, conn, hello.Boot, hello.Level
	l.expires = 0
	s.connected(l)
	s.mu.Unlock()
	for {
		reply := new(pb.AnchorReply)
		if err := conn.Receive(reply, transport.MaxFrame); err != nil {
			return err
		}
		s.mu.Lock()
		if l.conn == conn {
			l.expires = cmp.Or(reply.ExpiresMs, l.expires)
			s.received(l, reply)
		}
		s.mu.Unlock()
	}
}

// watch closes connections that have gone silent. It also asks idle anchors for a sign of life,
// so that a dead one shows in the status.
func (s *Set) watch(ctx context.Context) {
	defer s.conns.Close()
	host.Sleep(ctx, s.Runtime, s.Timeout/8)
	s.mu.Lock()
	s.hurried = true
	s.closeRound()
	s.mu.Unlock()
	for host.Sleep(ctx, s.Runtime, s.Timeout/2) {
		s.mu.Lock()
		for _, l := range s.links {
			switch silent := s.Runtime.Elapsed()-l.heard > s.Timeout<<min(l.timeouts, maxDoublings); {
			case !silent:
			case l.greeting != nil:
				l.timeouts++
				l.greeting.CloseWith(errSilent)
			case l.owed > 0:
				l.timeouts++
				l.conn.CloseWith(errSilent)
			case l.conn != nil:
				s.send(l, claimTag, nil) // This claim belongs to no round.
			}
		}
		s.mu.Unlock()
	}
}
