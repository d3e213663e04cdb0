package ledgerlock

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestResolveClosesNothingOnAMisspeltObject(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		id := s.doubt(c, "a", true)
		for range 2 { // The first time there is an intent, and the second time the receipt of the head.
			_, err := c.Resolve(s.ctx, "site/77", id)
			s.is(err, ErrNotFound)
			s.is(must.Get(c.Lookup(s.ctx, "site/77", id)).Cause, ErrNoVerdict)
			s.expect(Committed)(c.Resolve(s.ctx, object, id))
		}

		// One ID may be used on many objects.
		s.expect(Committed)(s.client().Put(s.ctx, "site/8", nil))
		s.expect(Closed)(c.Resolve(s.ctx, "site/8", id))
		s.expect(Closed)(c.Resolve(s.ctx, "site/9", must.Get(c.NewID(s.ctx))))

		// A verdict that the ID already has is told, though its object has no version.
		s.expect(Closed)(s.client().Commit(s.ctx, "site/10", Head{Version: 1}, nil, WithID(id)))
		s.equal("reason", s.expect(Closed)(c.Resolve(s.ctx, "site/10", id)).Closure.Reason, HeadMoved)
	})
}

func TestATooOldIDIsUnknownForEveryKindOfWrite(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		id := s.put(c, "a").ID
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if request.GetLookup() != nil || request.GetCommit() != nil {
				return &pb.Reply{Status: pb.Reply_TOO_OLD}
			}
			return decide()
		}
		for _, size := range []int{1, maxBlindRetry + 1} {
			s.is(s.expect(Unknown)(c.Put(s.ctx, object, make([]byte, size), WithID(id))).Cause, ErrTooOld)
			c = s.client()
		}
		next := func(Value) ([]byte, error) { return nil, ErrTooOld }
		s.is(s.expect(Unknown)(c.Update(s.ctx, object, nil, next, WithID(id))).Cause, ErrTooOld)
		_, err := c.Update(s.ctx, object, nil, next)
		s.is(err, ErrTooOld) // That is the function's own error, and no ID is in doubt.
	})
}

// inDoubt returns the IDs that a client lists for this text.
func (s *stage) inDoubt(c *Client, text string) (ids []ID) {
	s.Helper()
	found, err := c.InDoubt(s.within(time.Minute), object, []byte(text))
	s.is(err, nil)
	for _, r := range found {
		ids = append(ids, r.ID())
	}
	return ids
}

// slowReplies has each commit's reply take a second.
func (s *stage) slowReplies() {
	s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
		reply := decide()
		s.sleep(time.Second)
		return reply
	})
}

func TestInDoubtListsAnIntentUntilAnybodySettlesIt(t *testing.T) {
	for name, settle := range map[string]func(*stage, *Client, ID){
		"resolve": func(s *stage, c *Client, id ID) { must.Get(c.Resolve(s.ctx, object, id)) },
		"resend":  func(s *stage, c *Client, id ID) { s.put(c, "a", WithID(id)) },
		"open":    func(s *stage, c *Client, _ ID) { must.Get(c.Open(s.ctx, object)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				id, c := s.doubt(s.commandOn(disk), "a", true), s.clientOn(disk)
				s.expect(Committed)(c.Lookup(s.ctx, object, id))
				s.put(c, "later")
				s.equal("at first", []any{s.inDoubt(c, "a"), s.inDoubt(c, "b")}, fmt.Sprintf("[[%s] []]", id))
				settle(s, c, id)
				s.is(c.Close(), nil)
				s.equal("once it is settled", s.inDoubt(s.clientOn(disk), "a"), "[]")
			})
		})
	}
}

func TestADropOutlastsAPassingObstacle(t *testing.T) {
	for name, spoil := range map[string]func(*stage, *machine.Disk){
		"another process keeps the lock": func(s *stage, d *machine.Disk) {
			lock := must.Get(s.app.Dir(d).Lock())
			s.sleep(5 * time.Second)
			must.Do(lock.Close())
		},
		"a write is lost": func(_ *stage, d *machine.Disk) { d.FailNext = machine.Lost },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				c := s.clientOn(disk)
				s.slowReplies()
				s.app.Go(func() { s.sleep(500 * time.Millisecond); spoil(s, disk) })
				s.put(c, "a")
				s.is(c.Close(), nil)
				cut := s.NewDisk("cut")
				must.Do(host.WriteFile(s.app.Dir(cut), "intents.log", disk.Durable("intents.log")))
				s.equal("after a power cut", s.inDoubt(s.clientOn(cut), "a"), "[]")
			})
		})
	}
}

func TestCloseFailsIfItCannotDropAnIntent(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		s.slowReplies()
		s.app.Go(func() { s.sleep(500 * time.Millisecond); disk.Full = true })
		s.put(c, "a")
		s.sleep(time.Second)
		s.is(c.Close(), intent.ErrUnrecorded)
		disk.Full = false
		s.is(c.Close(), nil)
		s.equal("once there is room", s.inDoubt(s.clientOn(disk), "a"), "[]")
	})
}

func TestInDoubtNamesNoIDThatMayBeOfOtherContents(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		s.doubt(s.clientOn(disk), "a", true)
		s.script = func(string, *pb.Request, func() *pb.Reply) *pb.Reply { return nil }
		_, err := s.clientOn(disk).InDoubt(s.within(time.Second), object, []byte("b"))
		s.is(err, ErrUnknown)
		doubt, _ := errors.AsType[*VerdictError](err)
		s.equal("ID", doubt.Verdict.ID, ID{})
	})
}

func TestADamagedHeaderLosesNoIntentAndRevivesNone(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		s.put(c, "told")
		id := s.doubt(c, "a", true)
		s.is(c.Close(), nil)
		for at := range 41 {
			damaged := disk.Copy()
			damaged.Damage("intents.log", func(b []byte) []byte {
				if at == 40 {
					clear(b[:40])
				} else {
					b[at] ^= 2
				}
				return b
			})
			for range 2 { // The second look is at the log that the first client has rewritten.
				c = s.clientOn(damaged)
				s.equal("in doubt", []any{s.inDoubt(c, "a"), s.inDoubt(c, "told")}, fmt.Sprintf("[[%s] []]", id))
				s.put(c, "b")
				s.is(c.Close(), nil)
			}
		}
	})
}

func TestTheVerdictOfAResentIntentIsEarlier(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		for _, arrives := range []bool{true, false} {
			id := s.doubt(c, "a", arrives)
			s.equal("earlier", s.put(c, "a", WithID(id)).Earlier, true)
		}
		session := must.Get(c.Open(s.ctx, object))
		r := must.Get(session.Prepare(s.ctx, session.Head(), []byte("b")))
		again := must.Get(session.Prepare(s.ctx, Head{Version: 9}, []byte("b"), WithID(r.ID())))
		for _, next := range []*Request{r, again} {
			s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { return nil })
			s.expect(Unknown)(c.Submit(s.within(time.Second), r))
			s.script = nil
			s.equal("earlier for a prepared request", s.expect(Committed)(c.Submit(s.ctx, next)).Earlier, next != r)
		}
	})
}

func TestMissedSinceKnowsAHeadThatTheSessionDidNotCommit(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		session := must.Get(c.Open(s.ctx, object))
		one := s.expect(Committed)(c.Submit(s.ctx, must.Get(session.Prepare(s.ctx, Head{}, []byte("1"))))).Receipt.Head()
		two := s.put(s.client(), "2").Receipt.Head()
		for _, applied := range []Head{one, two, {Version: 2}} {
			s.equal("missed", must.Get(versions(session.MissedSince(s.ctx, applied))), "[]")
		}
		for _, lost := range []Head{{Version: 3}, {Version: 1, Hash: two.Hash}, {Version: 2, Hash: one.Hash}} {
			_, err := versions(session.MissedSince(s.ctx, lost))
			s.is(err, ErrNotFound)
		}
	})
}

func TestADeleteLineNeverFollowsAnotherDeletion(t *testing.T) {
	for rival, want := range map[string]Outcome{"": Closed, "contents": Committed} {
		play(t, func(s *stage) {
			other := s.client()
			c := s.clientWith(nil, func(c *setup.Client) { c.Dir, c.DeletesOnce = s.app.Dir(s.NewDisk("state")), true })
			s.put(other, "a")
			s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
				if s.script = nil; rival == "" {
					s.expect(Committed)(other.Delete(s.ctx, object))
				} else {
					s.put(other, rival)
				}
				return decide()
			})
			v := s.expect(want)(c.Delete(s.ctx, object))
			s.equal("not found", errors.Is(v.Cause, ErrNotFound), want == Closed)
			s.equal("its repeat", s.expect(want)(c.Delete(s.ctx, object, WithID(v.ID))).ID, v.ID)
			_, err := c.Delete(s.ctx, object)
			s.is(err, ErrNotFound)
		})
	}
}

func TestARemovedLogIsNotWrittenAgainWithIntentsThatOthersHaveSettled(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		running, line := s.clientOn(disk), s.clientOn(disk)
		id := s.doubt(line, "a", true)
		s.is(line.Close(), nil)
		s.put(running, "b")
		s.sleep(time.Second)
		line = s.clientOn(disk)
		s.put(line, "a", WithID(id))
		s.is(line.Close(), nil)
		must.Do(s.app.Dir(disk).Remove("intents.log"))
		s.put(running, "c")
		s.equal("in doubt", s.inDoubt(s.clientOn(disk), "a"), "[]")
	})
}
