package ledgerlock

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func (s *stage) deadlineIn(d time.Duration) context.Context {
	return withDeadline{s.within(d), s.app.Now().Add(d)}
}

func (s *stage) notify(notice *pb.Reply) {
	for _, c := range s.conns {
		c.Send(notice)
	}
	s.sleep(10 * time.Millisecond)
}

// clientBehindQueue returns a client whose node has named a queue of 200 ms.
func (s *stage) clientBehindQueue() *Client {
	c := s.client()
	s.put(c, "a")
	s.notify(&pb.Reply{QueueMs: 200})
	s.calls()
	return c
}

func TestImpatientWriteIsHeldBackBeforeItsIntent(t *testing.T) {
	play(t, func(s *stage) {
		c := s.clientBehindQueue()
		if _, err := c.Put(s.deadlineIn(time.Second), object, nil); err == nil || !strings.Contains(err.Error(), "overloaded") {
			s.Errorf("got %v", err)
		}
		s.equal("requests", len(s.calls()), 0)
		ids, _ := c.intents.Unsettled(s.ctx, object)
		s.equal("intents", len(ids), 0)
	})
}

func TestGateHoldsBackNeitherPatientWritesNorResolvesNorReads(t *testing.T) {
	for _, call := range []func(*stage, *Client){
		func(s *stage, c *Client) { s.expect(Committed)(c.Put(s.ctx, object, nil)) },
		func(s *stage, c *Client) { s.expect(Committed)(c.Put(s.deadlineIn(2*time.Second), object, nil)) },
		func(s *stage, c *Client) {
			id, _ := c.NewID(s.ctx)
			s.expect(Closed)(c.Resolve(s.deadlineIn(300*time.Millisecond), object, id))
		},
		func(s *stage, c *Client) {
			_, err := c.Head(s.deadlineIn(time.Second), object)
			s.equal("the read's error", err, nil)
		},
	} {
		play(t, func(s *stage) {
			c := s.clientBehindQueue()
			began := s.Now()
			call(s, c)
			s.equal("it was prompt", s.Now()-began < 200*time.Millisecond, true)
		})
	}
}

func TestHeldWriteGoesOnWhenTheQueueOrTheConnectionEnds(t *testing.T) {
	for _, end := range []func(*stage){
		func(s *stage) { s.notify(&pb.Reply{QueueEnded: true}) },
		func(s *stage) {
			for _, c := range s.conns {
				c.Close()
			}
		},
	} {
		play(t, func(s *stage) {
			c := s.clientBehindQueue()
			s.app.Go(func() {
				s.sleep(300 * time.Millisecond)
				s.equal("requests so far", len(s.calls()), 0)
				end(s)
			})
			s.expect(Committed)(c.Put(s.deadlineIn(time.Second), object, nil))
		})
	}
}

func TestNodeThatFailsBehindAClosedGateIsLeft(t *testing.T) {
	play(t, func(s *stage) {
		c := s.clientBehindQueue()
		s.nodes[s.connected()[0]].Pause()
		for range 6 {
			if v, _ := c.Put(s.deadlineIn(time.Second), object, nil); v.Outcome == Committed {
				return
			}
		}
		s.Errorf("no write has committed")
	})
}
