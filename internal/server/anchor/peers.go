package anchor

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// An anchor greets each of its peers, at once when it has news, and otherwise twice in each time-out. A greeting and its
// answer carry the set, the ranks and any retirement. The answer to a life that is filling has the peer's state too.
// A warm life needs no answers, but without them a firewall between the anchors would show only at the next reboot.

var (
	errMoved    = errors.New("it has moved")
	errOtherSet = errors.New("it belongs to another set")
	errReplaced = errors.New("it has been replaced")
)

// peer is another anchor of the set. All but wake belongs to the loop.
type peer struct {
	place   int
	wake    host.Signal
	problem string          // This is empty if it has answered the latest greeting.
	heard   time.Duration   // This is when it last answered, or was first dialed.
	greeted quorum.Standing // This is from its own latest greeting, less the ranks of others.
}

func (s *server) startPeers() {
	s.peers = make([]*peer, s.life.Size)
	for place := range s.peers {
		if place != s.life.Place {
			p := &peer{place: place, wake: s.Runtime.NewSignal(), problem: "not connected yet", heard: s.Runtime.Elapsed()}
			s.peers[place] = p
			s.goroutines.Go(func() { s.keepGreeting(p) })
		}
	}
}

func (s *server) wakePeers() {
	for _, p := range s.peers {
		if p != nil {
			p.wake.Notify()
		}
	}
}

// keepGreeting runs one connection to a peer after another.
func (s *server) keepGreeting(p *peer) {
	for timeouts := 0; ; {
		began := s.Runtime.Elapsed()
		answered, err := s.greet(p, s.Timeout<<timeouts)
		if answered {
			timeouts = 0
		} else if s.Runtime.Elapsed()-began >= s.Timeout<<timeouts {
			timeouts = min(timeouts+1, maxDoublings) // Its disk may only be slow.
		}
		pause := s.Timeout / 2
		if !s.do(func() {
			if p.problem = err.Error(); s.life.Filling() {
				pause = min(pause, 2*redialAfter)
			}
		}) {
			return
		}
		if !errors.Is(err, errMoved) {
			p.wake.Wait(s.ctx, host.Jitter(pause))
		}
	}
}

// greet runs one connection until it fails.
func (s *server) greet(p *peer, timeout time.Duration) (answered bool, _ error) {
	var dialed *pb.AnchorInfo
	if !s.do(func() { dialed = s.state.Set.Anchors[p.place] }) {
		return false, s.ctx.Err()
	}
	conn, err := transport.DialMachine(s.ctx, s.Runtime, s.Network, dialed.Address, pki.Identity{Role: pki.Anchor, Name: dialed.Name}, pb.Hello_ANCHOR_PEER, s.Timeout)
	if err != nil {
		return false, err
	}
	defer s.conns.Add(conn, nil)()
	progress, stop := transport.Watch(s.ctx, s.Runtime, conn, timeout)
	defer stop()
	if _, err := conn.ReceiveHello(); err != nil {
		return false, err
	}
	for {
		var greeting *pb.AnchorGreeting
		progress(s.Timeout << maxDoublings) // The anchor's own disk may be slow.
		if !s.do(func() {
			greeting = s.greeting()
			greeting.WantsNodes = s.life.Filling()
		}) {
			return answered, s.ctx.Err()
		}
		if greeting.Set.Anchors[p.place] != dialed {
			return answered, errMoved
		}
		progress(timeout)
		conn.Send(greeting)
		answer := new(pb.AnchorGreeting)
		if err := conn.Receive(answer, transport.MaxFrame); err != nil {
			return answered, err
		}
		progress(s.Timeout << maxDoublings)
		if answered = true; !s.do(func() { err = s.takeAnswer(p, greeting, answer) }) {
			return answered, s.ctx.Err()
		} else if err != nil {
			return answered, err
		}
		p.wake.Wait(s.ctx, host.Jitter(s.Timeout/2))
	}
}

func (s *server) greeting() *pb.AnchorGreeting {
	return &pb.AnchorGreeting{Level: pb.Level2, Set: s.state.Set, Life: s.describeLife(), Retirement: s.state.Retirement}
}

// hear takes what a greeting and an answer have in common. It returns an error if the sender's life counts for nothing.
// A replaced anchor that runs on must not outrank its successor.
func (s *server) hear(name string, from *pb.AnchorGreeting) error {
	if !s.learnSet(from.Set, false) || from.Set.Place(name) < 0 || name == s.Name {
		return errOtherSet
	}
	s.retire(from.Retirement)
	if s.replaced(from.Set.Place(name), from.Life.GetMoves()) {
		return errReplaced
	}
	standing := standingOf(from.Life)
	s.life.Hear(&standing.Ranks)
	return nil
}

func (s *server) takeAnswer(p *peer, greeting, answer *pb.AnchorGreeting) error {
	if err := s.hear(s.state.Set.Anchors[p.place].Name, answer); err != nil {
		return err
	}
	if p.problem, p.heard = "", s.Runtime.Elapsed(); !greeting.WantsNodes || !s.life.Filling() {
		return nil
	}
	// The word that init leaves is for the first start only, and this directory may be a snapshot from before that.
	if s.state.FirstWord && slices.ContainsFunc(answer.Nodes, hasRun) {
		s.state.FirstWord = false
		s.beginLife()
	}
	standing := standingOf(answer.Life)
	s.mergeNodes(answer.Nodes)
	s.life.Copied(p.place, &standing)
	return nil
}

// answerGreetings serves a peer's connection. While the loop waits for a slow disk, it repeats its last answer, so that the link
// does not pass for a broken one. To a peer that wants no state, that is a message which has come twice, and tells only of ranks that were durable.
func (s *server) answerGreetings(conn *transport.Conn) error {
	progress, stop := transport.Watch(s.ctx, s.Runtime, conn, s.Timeout<<maxDoublings)
	defer stop()
	var last *pb.AnchorGreeting
	var hearing *chore // The loop has yet to finish with this greeting. Any that come meanwhile are dropped, since the peer repeats them.
	for {
		greeting := new(pb.AnchorGreeting)
		if err := conn.Receive(greeting, transport.MaxFrame); err != nil {
			return err
		}
		progress(s.Timeout << maxDoublings)
		patience := s.Timeout / 4
		if last == nil || greeting.WantsNodes {
			patience = host.Forever
		}
		var answer *pb.AnchorGreeting
		if hearing == nil || hearing.done.Wait(s.ctx, patience) {
			hearing = s.begin(func() { answer = s.answerGreeting(conn.Peer().Name, greeting) })
			if hearing.done.Wait(s.ctx, patience) {
				conn.Send(answer)
				hearing = nil
				last = &pb.AnchorGreeting{Level: answer.Level, Set: answer.Set, Life: answer.Life, Retirement: answer.Retirement}
				continue
			}
		}
		if s.ctx.Err() != nil {
			return nil
		}
		conn.Send(last)
	}
}

// answerGreeting notes the sender's rank, and copies the state in the same step.
func (s *server) answerGreeting(name string, greeting *pb.AnchorGreeting) *pb.AnchorGreeting {
	err := s.hear(name, greeting)
	if errors.Is(err, errOtherSet) {
		return new(pb.AnchorGreeting)
	}
	s.moves = max(s.moves, greeting.Set.Anchors[s.life.Place].Moves)
	news := standingOf(greeting.Life)
	news.Ranks = quorum.Ranks{}
	if p := s.peers[greeting.Set.Place(name)]; err == nil && p.greeted != news {
		p.greeted = news
		p.wake.Notify()
	}
	answer := s.greeting()
	if greeting.WantsNodes && s.life.Vouches() {
		answer.Nodes = s.copyNodes()
	}
	return answer
}
