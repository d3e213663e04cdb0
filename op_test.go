package ledgerlock

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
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

// An intent that has reached the disk is sent by the next call with its ID, whatever that call's contents are.
// So a write whose save has failed may return an error only if no crash can leave its intent behind.
func TestAWriteWhoseIntentMayHaveReachedTheDiskIsUnknown(t *testing.T) {
	for name, c := range map[string]struct {
		spoil   func(*stage, *machine.Disk)
		unknown bool
	}{
		"the sync is slow": {func(s *stage, d *machine.Disk) { s.After(time.Minute, d.Stall()) }, true},
		"the disk fails":   {func(_ *stage, d *machine.Disk) { d.FailNext = machine.StoredAnyway }, true},
		"the disk is full": {func(_ *stage, d *machine.Disk) { d.Full = true }, false},
		"the lock is another's": {func(s *stage, d *machine.Disk) {
			lock := must.Get(s.app.Dir(d).Lock())
			s.app.Go(func() { host.Sleep(s.ctx, s.app, 2*time.Second); must.Do(lock.Close()) })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				client := s.clientOn(disk)
				s.put(client, "a")
				s.sleep(time.Second)
				id := must.Get(client.NewID(s.ctx))
				c.spoil(s, disk)
				v, err := client.Put(s.within(time.Second), object, []byte("withdrawn"), WithID(id))
				s.equal("unknown", err == nil && v.Outcome == Unknown && v.Cause != nil, c.unknown)
				if disk.Full = false; c.unknown {
					return
				}
				s.put(client, "b")
				s.equal("files", len(disk.Names()), 1)
				s.equal("the log has it", bytes.Contains(disk.Durable(disk.Names()[0]), id[:]), false)
			})
		})
	}
}
