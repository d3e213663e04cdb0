package ledgerlock

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// inDoubt returns the IDs that a client would take for its own earlier commits of this text.
func (s *stage) inDoubt(c *Client, text string) (ids []ID) {
	s.Helper()
	found, err := c.InDoubt(s.within(time.Minute), object, []byte(text))
	s.is(err, nil)
	for _, r := range found {
		ids = append(ids, r.ID())
	}
	return ids
}

// lineOn returns a client as a commit line sets it up.
func (s *stage) lineOn(disk *machine.Disk) *Client {
	c := s.commandOn(disk)
	c.state.Hold()
	return c
}

// end ends a client as a command does once it has printed its verdicts.
func (s *stage) end(c *Client) {
	s.Helper()
	c.state.Release()
	s.is(c.Close(), nil)
}

// slowReplies has each commit's reply take a second.
func (s *stage) slowReplies() {
	s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
		reply := decide()
		s.sleep(time.Second)
		return reply
	})
}

func TestACallThatIsUnderWayIsNotInDoubt(t *testing.T) {
	for _, shape := range []string{"one client", "two clients", "a store of the caller's"} {
		t.Run(shape, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				sender := s.clientOn(disk)
				asker := sender
				switch shape {
				case "two clients":
					asker = s.clientOn(disk)
				case "a store of the caller's":
					sender = s.clientWith(nil, WithIntentStore(struct{ IntentStore }{sender.state}))
					asker = sender
				}
				s.slowReplies()
				s.app.Go(func() { s.put(sender, "a") })
				s.sleep(100 * time.Millisecond)
				s.equal("other contents", s.inDoubt(asker, "b"), "[]")
				_, err := asker.InDoubt(s.within(100*time.Millisecond), object, []byte("a"))
				s.is(err, ErrUnknown)
				s.equal("a call that was told", s.inDoubt(asker, "a"), "[]")

				// The sender has another call under way throughout, so it never lets go of its lock.
				s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { return nil })
				var untold ID
				s.app.Go(func() { _, _ = sender.Put(s.within(time.Hour), "site/8", nil) })
				s.app.Go(func() { untold = s.expect(Unknown)(sender.Put(s.within(time.Second), object, []byte("a"))).ID })
				s.sleep(100 * time.Millisecond)
				found := s.inDoubt(asker, "a")
				s.equal("a call that was not told", found, []ID{untold})
			})
		})
	}
}

func TestAnIntentStaysForTheKindOfCallerThatSentIt(t *testing.T) {
	settlers := map[string]func(*stage, *Client, ID){
		"open": func(s *stage, c *Client, _ ID) {
			s.equal("settled", len(must.Get(c.Open(s.ctx, object)).Settled()), 1)
		},
	}
	for name, settle := range settlers {
		for _, byLine := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", byLine), func(t *testing.T) {
				play(t, func(s *stage) {
					disk := s.NewDisk("state")
					owner, other := func() *Client { return s.clientOn(disk) }, func() *Client { return s.lineOn(disk) }
					if byLine {
						owner, other = other, owner
					}
					c := owner()
					id := s.doubt(c, "a", true)
					s.end(c)

					c = other()
					s.equal("for the other kind", s.inDoubt(c, "a"), "[]")
					settle(s, c, id)
					s.end(c)
					disk.Damage("intents.log", func(b []byte) []byte { return append(b, 1) }) // The next write rewrites the log.
					c = other()
					s.put(c, "b")
					s.end(c)
					c = other()
					s.equal("settled again", must.Get(c.Open(s.ctx, object)).Settled(), "[]")
					s.end(c)

					c = owner()
					s.equal("for its owner", s.inDoubt(c, "a"), []ID{id})
					settle(s, c, id)
					s.end(c)
					s.equal("once its owner has been told", s.inDoubt(owner(), "a"), "[]")
				})
			})
		}
	}
}

func TestAVerdictToldToACallerThatNamesItsIDIsNeverInDoubtAgain(t *testing.T) {
	kinds := map[string]func(*stage, *machine.Disk) *Client{
		"program": func(s *stage, d *machine.Disk) *Client { return s.clientOn(d) },
		"line":    func(s *stage, d *machine.Disk) *Client { return s.lineOn(d) },
		"gateway": func(s *stage, d *machine.Disk) *Client { return s.commandOn(d) },
	}
	askers := map[string]func(*stage, *Client, ID){
		"resolve": func(s *stage, c *Client, id ID) { must.Get(c.Resolve(s.ctx, object, id)) },
		"resend":  func(s *stage, c *Client, id ID) { s.put(c, "a", WithID(id)) },
	}
	for _, owner := range []string{"program", "line"} {
		for other := range kinds {
			for name, ask := range askers {
				t.Run(fmt.Sprint(owner, " ", other, " ", name), func(t *testing.T) {
					play(t, func(s *stage) {
						disk := s.NewDisk("state")
						c := kinds[owner](s, disk)
						id := s.doubt(c, "a", true)
						s.end(c)
						c = kinds[owner](s, disk)
						s.equal("at first", s.inDoubt(c, "a"), []ID{id})
						s.end(c)

						c = kinds[other](s, disk)
						ask(s, c, id)
						s.end(c)
						s.equal("once it has been told", s.inDoubt(kinds[owner](s, disk), "a"), "[]")
					})
				})
			}
		}
	}
}

func TestTheIntentsOfRolloutsAndGatewaysAreNobodysRepeat(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		gateway := s.commandOn(disk)
		s.doubt(gateway, "a", true)
		s.is(gateway.Close(), nil)

		program := s.clientOn(disk)
		id, calls := must.Get(program.NewID(s.ctx)), fleetClient{program, program.Pipeline(PipelineLimits{})}
		s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { return nil })
		calls.PutAt(s.within(time.Second), object, id, 1, []byte("a"), func(fleet.Answer, error) {})
		calls.pipeline.Wait()
		s.script = nil
		s.is(program.Close(), nil)

		s.equal("for a line", s.inDoubt(s.lineOn(disk), "a"), "[]")
		s.equal("for a program", s.inDoubt(s.clientOn(disk), "a"), "[]")
		s.equal("settled", len(must.Get(s.clientOn(disk).Open(s.ctx, object)).Settled()), 2)
	})
}

func TestAnIntentWithoutAnOwnerIsAnyones(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		old := s.clientOn(disk)
		id := s.doubt(s.clientWith(nil, WithIntentStore(struct{ IntentStore }{old.state})), "a", true)
		s.is(old.Close(), nil)
		s.equal("for a line", s.inDoubt(s.lineOn(disk), "a"), []ID{id})
		s.equal("for a program", s.inDoubt(s.clientOn(disk), "a"), []ID{id})
	})
}

func TestAToldVerdictIsNeverInDoubtAgain(t *testing.T) {
	for name, spoil := range map[string]func(*stage, *machine.Disk) (mend func()){
		"nothing": func(*stage, *machine.Disk) func() { return func() {} },
		"another process keeps the lock": func(s *stage, d *machine.Disk) func() {
			lock := must.Get(s.app.Dir(d).Lock())
			return func() { must.Do(lock.Close()) }
		},
		"the disk fills":  func(_ *stage, d *machine.Disk) func() { d.Full = true; return func() { d.Full = false } },
		"a write is lost": func(_ *stage, d *machine.Disk) func() { d.FailNext = machine.Lost; return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				c := s.clientOn(disk)
				s.slowReplies()
				var mend func()
				s.app.Go(func() { s.sleep(500 * time.Millisecond); mend = spoil(s, disk) })
				s.put(c, "a")
				s.equal("beside the running program", s.inDoubt(s.clientOn(disk), "a"), "[]")
				if err := c.Close(); !disk.Full || errors.Is(err, intent.ErrUnrecorded) { // A full disk does lose the heads.
					s.is(err, nil)
				}

				cut := s.NewDisk("cut")
				for _, name := range disk.Names() {
					must.Do(host.WriteFile(s.app.Dir(cut), name, disk.Durable(name)))
				}
				s.equal("after a power cut", s.inDoubt(s.clientOn(cut), "a"), "[]")

				mend()
				s.put(s.clientOn(disk), "b")
				s.equal("files", disk.Names(), "[intents.log]")
				s.equal("after the next write", s.inDoubt(s.clientOn(disk), "a"), "[]")
			})
		})
	}
}

// withoutInodes has no room even for an empty file, once its disk is full.
type withoutInodes struct {
	host.Dir
	disk *machine.Disk
}

func (d withoutInodes) Create(name string) (host.File, error) {
	if d.disk.Full {
		return nil, syscall.ENOSPC
	}
	return d.Dir.Create(name)
}

func TestCloseFailsIfItCannotRecordAToldVerdict(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientWith(nil, func(c *setup.Client) { c.Dir = withoutInodes{s.app.Dir(disk), disk} })
		s.slowReplies()
		s.app.Go(func() { s.sleep(500 * time.Millisecond); disk.Full = true })
		s.put(c, "a")
		s.sleep(time.Second)
		_, err := s.clientOn(disk).InDoubt(s.within(time.Second), object, []byte("a"))
		s.is(err, ErrUnknown)
		must.Fail(t, c.Close(), "cannot record that a verdict was told")
		disk.Full = false
		s.is(c.Close(), nil)
		s.equal("once there is room", s.inDoubt(s.clientOn(disk), "a"), "[]")
	})
}

// A program repeats its change while its last run is dying. It is killed at each step of the first try in turn.
func TestAChangeIsMadeOnceWhereverItsFirstTryIsKilled(t *testing.T) {
	for at := time.Duration(0); at < 8*time.Millisecond; at += 200 * time.Microsecond {
		play(t, func(s *stage) {
			disk, told := s.NewDisk("state"), false
			first := s.NewMachine("first").Start(pki.Identity{Role: pki.Client, Name: "app"}, func(p *machine.Process) {
				credentials := s.issue(pki.Identity{Role: pki.Client, Name: "app", Write: []string{"site/"}})
				c := must.Get(New(&Profile{Credentials: credentials, Addresses: []string{"node-1"}}, func(c *setup.Client) {
					c.Runtime, c.Network, c.Dir = p, p, p.Dir(disk)
				}))
				v, _ := c.Put(p.Context(), object, []byte("a"))
				told = v.Outcome == Committed
				host.Sleep(p.Context(), p, time.Hour)
			})
			s.After(at, first.Kill)
			s.sleep(at)
			c := s.clientOn(disk)
			var resume []WriteOption
			for _, id := range s.inDoubt(c, "a") {
				resume = append(resume, WithID(id))
			}
			s.put(c, "a", resume...)
			s.sleep(time.Second)
			s.equal(fmt.Sprint("versions after a kill at ", at, ", told ", told), must.Get(c.Head(s.ctx, object)).Version, 1)
		})
	}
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
				s.equal("in doubt", []any{s.inDoubt(c, "a"), s.inDoubt(c, "told"), s.inDoubt(s.lineOn(damaged), "a")}, fmt.Sprintf("[[%s] [] []]", id))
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
			other.takesDeletions.Store(true)
			c.takesDeletions.Store(true)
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

func TestOpenLeavesTheIntentOfACallThatIsUnderWay(t *testing.T) {
	for _, shape := range []string{"one program", "two programs", "two commands", "a store of the caller's"} {
		t.Run(shape, func(t *testing.T) {
			play(t, func(s *stage) {
				disk, start := s.NewDisk("state"), func(d *machine.Disk) *Client { return s.clientOn(d) }
				if shape == "two commands" {
					start = s.lineOn
				}
				sender := start(disk)
				opener := start(disk)
				switch shape {
				case "one program":
					opener = sender
				case "a store of the caller's":
					sender = s.clientWith(nil, WithIntentStore(struct{ IntentStore }{sender.state}))
					opener = sender
				}
				s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply { decide(); return nil })
				var v Verdict
				s.app.Go(func() { v, _ = sender.Put(s.within(time.Second), object, []byte("a")) })
				s.sleep(100 * time.Millisecond)
				s.equal("settled", len(must.Get(opener.Open(s.ctx, object)).Settled()), 1)
				opener.state.Release()
				s.sleep(2 * time.Second)
				s.equal("outcome", v.Outcome, Unknown)
				if shape == "two commands" {
					s.end(sender)
					sender = start(disk)
				}
				s.equal("in doubt", s.inDoubt(sender, "a"), []ID{v.ID})

				if shape != "a store of the caller's" { // Whoever was given the listing may have gone on.
					s.script = nil
					s.put(s.client(), "b")
					_, err := sender.InDoubt(s.ctx, object, []byte("a"))
					s.is(err, ErrUnknown)
				}
			})
		})
	}
}

// Whoever looked the ID up may or may not have been its sender, so the same contents may or may not be a repeat.
func TestAVerdictThatWasLookedUpIsResumedOnlyWhileItIsTheHead(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		id := s.doubt(c, "a", true)
		s.end(c)
		c = s.commandOn(disk)
		s.expect(Committed)(c.Lookup(s.ctx, object, id))
		s.end(c)
		disk.Damage("intents.log", func(b []byte) []byte { return append(b, 1) }) // The next write rewrites the log.

		c = s.clientOn(disk)
		s.equal("while it is the head", s.inDoubt(c, "a"), []ID{id})
		s.put(c, "b")
		s.end(c)
		c = s.clientOn(disk)
		_, err := c.InDoubt(s.ctx, object, []byte("a"))
		s.is(err, ErrUnknown)
		s.equal("other contents", s.inDoubt(c, "c"), "[]")
		s.expect(Committed)(c.Resolve(s.ctx, object, id))
		s.equal("once it has been resolved", s.inDoubt(c, "a"), "[]")
	})
}

func TestAWaitingInDoubtHoldsUpNoDropAndNoWriter(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		slow, waiter := s.clientOn(disk), s.clientOn(disk)
		s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { s.script = nil; return nil })
		s.app.Go(func() { _, _ = slow.Put(s.within(time.Second), object, []byte("a")) })
		s.sleep(100 * time.Millisecond)
		s.put(waiter, "told")
		s.app.Go(func() { _, _ = waiter.InDoubt(s.within(time.Second), object, []byte("a")) })
		s.sleep(100 * time.Millisecond)
		s.equal("in doubt after a kill", s.inDoubt(s.clientOn(disk.Copy()), "told"), "[]")
		s.expect(Committed)(s.clientOn(disk).Put(s.within(200*time.Millisecond), object, []byte("b")))
	})
}

func TestADropThatAFullDiskHasSetAsideIsMergedByEveryWriter(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		s.slowReplies()
		s.app.Go(func() { s.sleep(500 * time.Millisecond); disk.Full = true })
		s.put(c, "a")
		s.sleep(time.Second)
		other := s.clientOn(disk)
		s.equal("while the disk is full", s.inDoubt(other, "a"), "[]")
		disk.Full = false
		s.put(other, "b")
		s.equal("after another's write", s.inDoubt(s.clientOn(disk.Copy()), "a"), "[]")
		s.put(c, "c")
		s.equal("after its own", s.inDoubt(s.clientOn(disk.Copy()), "a"), "[]")
	})
}

func TestARemovedLogIsNotWrittenAgainWithIntentsThatOthersHaveSettled(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		running, line := s.clientOn(disk), s.lineOn(disk)
		id := s.doubt(line, "a", true)
		s.end(line)
		s.put(running, "b")
		s.sleep(time.Second)
		line = s.lineOn(disk)
		s.put(line, "a", WithID(id))
		s.end(line)
		must.Do(s.app.Dir(disk).Remove("intents.log"))
		s.put(running, "c")
		s.equal("in doubt", s.inDoubt(s.lineOn(disk), "a"), "[]")
	})
}
