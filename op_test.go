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

// rationedClient returns a client whose node has left it with no credit for some errands, for 2 s.
func (s *stage) rationedClient(forReads ...bool) *Client {
	c := s.client()
	s.put(c, "a")
	for _, reads := range forReads {
		s.notify(&pb.Reply{Credit: &pb.Credit{ForReads: reads, LapseMs: 2000, Number: 1}})
	}
	s.calls()
	return c
}

const ofWrites, ofReads = false, true

func TestAWriteIsHeldBackBeforeItsIntent(t *testing.T) {
	play(t, func(s *stage) {
		c := s.rationedClient(ofWrites)
		if _, err := c.Put(s.deadlineIn(time.Second), object, nil); err == nil || !strings.Contains(err.Error(), "overloaded") {
			s.Errorf("got %v", err)
		}
		s.equal("requests", len(s.calls()), 0)
		ids, _ := c.intents.Unsettled(s.ctx, object)
		s.equal("intents", len(ids), 0)
	})
}

func TestOnlyNewWorkOfTheRationedKindIsHeldBack(t *testing.T) {
	put := func(s *stage, c *Client) { s.expect(Committed)(c.Put(s.ctx, object, nil)) }
	head := func(s *stage, c *Client) {
		_, err := c.Head(s.ctx, object)
		s.equal("the read's error", err, nil)
	}
	resolve := func(s *stage, c *Client) {
		id, _ := c.NewID(s.ctx)
		s.expect(Closed)(c.Resolve(s.deadlineIn(300*time.Millisecond), object, id))
	}
	for _, test := range []struct {
		rationed []bool
		call     func(*stage, *Client)
		held     bool
	}{
		{[]bool{ofWrites}, put, true}, {[]bool{ofWrites}, head, false},
		{[]bool{ofReads}, put, false}, {[]bool{ofReads}, head, true},
		{[]bool{ofWrites, ofReads}, resolve, false},
	} {
		play(t, func(s *stage) {
			c := s.rationedClient(test.rationed...)
			began := s.Now()
			test.call(s, c)
			s.equal("it was prompt", s.Now()-began < 200*time.Millisecond, !test.held)
		})
	}
}

func TestHeldWriteGoesOnWithItsCreditOrWhenTheConnectionEnds(t *testing.T) {
	for _, end := range []func(*stage){
		func(s *stage) { s.notify(&pb.Reply{Credit: &pb.Credit{Calls: 1, LapseMs: 2000, Number: 2}}) },
		func(s *stage) {
			for _, c := range s.conns {
				c.Close()
			}
		},
	} {
		play(t, func(s *stage) {
			c := s.rationedClient(ofWrites)
			s.app.Go(func() {
				s.sleep(300 * time.Millisecond)
				s.equal("requests so far", len(s.calls()), 0)
				end(s)
			})
			s.expect(Committed)(c.Put(s.deadlineIn(time.Second), object, nil))
		})
	}
}

func TestAWriteThatSendsNoCommitGivesItsCreditBack(t *testing.T) {
	play(t, func(s *stage) {
		c := s.rationedClient(ofWrites)
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			reply.Credit = &pb.Credit{LapseMs: 2000}
			return reply
		}
		s.notify(&pb.Reply{Credit: &pb.Credit{Calls: 1, LapseMs: 2000, Number: 2}})
		_, _ = c.Update(s.ctx, object, []byte("nothing"), func(Value) ([]byte, error) { return nil, context.Canceled })
		s.expect(Committed)(c.Put(s.deadlineIn(time.Second), object, nil))
	})
}

func TestANodeThatFailsWhileItRationsIsLeft(t *testing.T) {
	play(t, func(s *stage) {
		c := s.rationedClient(ofWrites)
		s.nodes[s.connected()[0]].Pause()
		for range 4 {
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
