package ledgerlock

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const busyFleet = 100

// commitOnBusyNodes has a fleet make one commit each. It returns how many connections that took, and how many commits
// had no verdict in ten times as long as all need. The nodes share one processor, which takes every request in its turn,
// pings included, and even one whose connection has closed. Handshakes cost nothing here.
// A node may say that it is behind, as a real one does once a request has waited for a while.
func (s *stage) commitOnBusyNodes(saysSo bool) (dials, undecided int) {
	const clients, cost = busyFleet, 50 * time.Millisecond
	var fleet []*Client
	for i := range clients {
		fleet = append(fleet, s.client())
		s.expect(Committed)(fleet[i].Put(s.ctx, fmt.Sprint(object, i), nil))
	}
	var busyUntil time.Duration
	s.script = func(node string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
		busyUntil = max(busyUntil, s.Now()) + cost
		host.Sleep(s.ctx, s.nodes[node], busyUntil-s.Now())
		return decide()
	}
	before, group := s.dials, host.NewGroup(s.app)
	if s.requests = nil; saysSo {
		group.Go(func() {
			for range 30 {
				s.sleep(200 * time.Millisecond)
				s.sayBusy(500 * time.Millisecond)
			}
		})
	}
	for i, c := range fleet {
		group.Go(func() {
			if v, _ := c.Put(s.within(10*clients*cost), fmt.Sprint(object, i), nil); v.Outcome != Committed {
				undecided++
			}
		})
	}
	group.Wait()
	return s.dials - before, undecided
}

func TestFleetGetsItsVerdictsFromNodesThatAreOnlyBusy(t *testing.T) {
	play(t, func(s *stage) {
		_, undecided := s.commitOnBusyNodes(false)
		s.equal("commits with no verdict", undecided, 0)
	})
}

func (s *stage) sayBusy(d time.Duration) {
	for _, c := range s.conns {
		c.Send(&pb.Reply{BusyForMs: uint32(d.Milliseconds())})
	}
}

func TestFleetAddsNoWorkToNodesThatAreOnlyBusy(t *testing.T) {
	play(t, func(s *stage) {
		dials, undecided := s.commitOnBusyNodes(true)
		s.equal("commits with no verdict", undecided, 0)
		s.equal("new connections", dials, 0)
		s.equal("requests other than pings", len(s.calls()), busyFleet)
	})
}

func TestNodeThatFailsWhileBusyIsLeftOnceItsTimeIsUp(t *testing.T) {
	for asked, within := range map[time.Duration]time.Duration{2 * time.Second: 3 * time.Second, time.Hour: 11 * time.Second} {
		play(t, func(s *stage) {
			c := s.client()
			s.put(c, "a")
			s.sayBusy(asked)
			s.sleep(time.Millisecond)
			s.nodes[s.connected()[0]].Pause()
			s.putWithin(within, c)
		})
	}
}

// withDeadline gives a simulated context the deadline that it lacks.
type withDeadline struct {
	context.Context
	at time.Time
}

func (c withDeadline) Deadline() (time.Time, bool) { return c.at, true }

func TestEachCopyOfACommitSaysWhenItWasSent(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { return nil })
		s.calls()
		s.expect(Unknown)(c.Put(withDeadline{s.within(10 * time.Second), s.app.Now().Add(10 * time.Second)}, object, nil))
		copies := slices.DeleteFunc(s.requests, func(r *pb.Request) bool { return r.GetCommit() == nil })
		first, second := copies[0], copies[1]
		if apart := int(first.SentMs+first.PatienceMs) - int(second.SentMs+second.PatienceMs); second.SentMs <= first.SentMs || apart*apart > 1 {
			s.Errorf("their deadlines are %d ms apart", apart)
		}
	})
}
