package ledgerlock

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// holdAt makes one node keep the chosen requests until release is called.
func (s *stage) holdAt(holder string, holds func(*pb.Request) bool) (release func()) {
	released := false
	s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
		for node == holder && request.GetPing() == nil && holds(request) && !released {
			s.nodes[node].NewSignal().Wait(s.ctx, 10*time.Millisecond)
		}
		return decide()
	}
	return func() { released = true }
}

// background starts a write, and returns the function that waits for its result.
func (s *stage) background(write func() (Verdict, error)) func() (Verdict, error) {
	var v Verdict
	var err error
	group := host.NewGroup(s.app)
	group.Go(func() { v, err = write() })
	s.sleep(time.Second)
	return func() (Verdict, error) {
		group.Wait()
		return v, err
	}
}

func anyRequest(*pb.Request) bool { return true }
func isCommit(r *pb.Request) bool { return r.GetCommit() != nil }

func TestNoWriteThatBeganBeforeAnOpenCommitsAfterIt(t *testing.T) {
	writes := map[string]func(context.Context, *Client) (Verdict, error){
		"Put":    func(ctx context.Context, c *Client) (Verdict, error) { return c.Put(ctx, object, []byte("stale")) },
		"Delete": func(ctx context.Context, c *Client) (Verdict, error) { return c.Delete(ctx, object) },
		"Commit": func(ctx context.Context, c *Client) (Verdict, error) {
			return c.Commit(ctx, object, Head{Version: 2}, []byte("stale"))
		},
		"Update": func(ctx context.Context, c *Client) (Verdict, error) {
			return c.Update(ctx, object, nil, func(Value) ([]byte, error) { return []byte("stale"), nil })
		},
	}
	type scene struct {
		holds           func(*pb.Request) bool
		restored, wiped bool
		ownStore        bool
		erased          bool // The state is restored after the Open.
		elsewhere       bool // The Open has another state directory.
		unknown         bool // The writer's state directory has never met the object.
	}
	scenes := map[string]scene{
		"unsent":                                {holds: anyRequest},
		"unsent, with an own store":             {holds: anyRequest, ownStore: true},
		"unsent, and the state wiped":           {holds: anyRequest, wiped: true},
		"unsent, and the mark erased":           {holds: anyRequest, erased: true},
		"sent, and the mark erased":             {holds: isCommit, erased: true},
		"an own store, the mark erased":         {holds: anyRequest, ownStore: true, erased: true},
		"sent, and the Open elsewhere":          {holds: isCommit, elsewhere: true},
		"a new state, unsent":                   {holds: anyRequest, unknown: true},
		"a new state, unsent, the mark erased":  {holds: anyRequest, unknown: true, erased: true},
		"a new state, sent, the mark erased":    {holds: isCommit, unknown: true, erased: true},
		"a new state, sent, the Open elsewhere": {holds: isCommit, unknown: true, elsewhere: true},
		"sent":                                  {holds: isCommit},
		"sent, and the state restored":          {holds: isCommit, restored: true},
		"sent, and the state wiped":             {holds: isCommit, wiped: true},
	}
	for kind, write := range writes {
		for name, scene := range scenes {
			t.Run(kind+" "+name, func(t *testing.T) {
				play(t, func(s *stage) {
					disk := s.NewDisk("state")
					first := s.clientOn(disk)
					s.put(first, "first")
					s.is(first.Close(), nil)
					if scene.unknown {
						disk = s.NewDisk("new state")
						other := s.clientOn(disk)
						s.expect(Committed)(other.Put(s.ctx, "site/9", nil))
						s.is(other.Close(), nil)
					}
					snapshot := disk.Copy()
					writer := s.clientWith([]string{"node-1"}, func(c *setup.Client) {
						if c.Dir = s.app.Dir(disk); scene.ownStore {
							c.Intents = s.clientOn(s.NewDisk("store")).state
						}
					})
					release := s.holdAt("node-1", scene.holds)
					stale := s.background(func() (Verdict, error) { return write(s.ctx, writer) })
					if scene.restored {
						snapshot.CopyFile("intents.log", disk)
					} else if scene.wiped {
						disk.Delete("intents.log")
					}

					recovered := s.clientOn(disk, "node-2")
					if scene.elsewhere {
						recovered = s.client("node-2")
					}
					s.equal("the head", must.Get(recovered.Open(s.ctx, object)).Head().Version, 1)
					s.put(recovered, "newer")
					if scene.erased {
						s.is(recovered.Close(), nil)
						snapshot.CopyFile("intents.log", disk)
						must.Get(s.clientOn(disk, "node-2").Open(s.ctx, "site/8"))
					}
					release()
					s.is(s.expect(Closed)(stale()).Cause, nil)
					s.equal("the version of a write that began later", s.put(writer, "later").Receipt.Version, 3)
				})
			})
		}
	}
}

// The write is cut off from before the Open until the end, so it finds no mark, and the shard has never answered it.
func TestNothingHidesAnOpenFromAWriteOfItsDirectory(t *testing.T) {
	type scene struct {
		*stage
		disk, snapshot *machine.Disk
	}
	open := func(s scene, disk *machine.Disk) {
		c := s.clientOn(disk, "node-2")
		must.Get(c.Open(s.ctx, object))
		s.is(c.Close(), nil)
	}
	var (
		opened     = func(s scene) { open(s, s.disk) }
		elsewhere  = func(s scene) { open(s, s.NewDisk("other")) }
		renamed    = func(s scene) { s.callerAt = map[string]string{"node-2": "another"} }
		removed    = func(s scene) { s.disk.ReplaceWith(s.NewDisk("empty")) }
		restored   = func(s scene) { s.disk.ReplaceWith(s.snapshot) }
		logRemoved = func(s scene) { s.disk.Delete("intents.log") }
		logPutBack = func(s scene) { s.disk.Delete("intents.log"); s.snapshot.CopyFile("intents.log", s.disk) }
	)
	for name, steps := range map[string][]func(scene){
		"the directory removed before":           {removed, opened},
		"the directory removed after":            {opened, removed},
		"the directory removed twice":            {removed, opened, removed},
		"the directory removed, and restored":    {removed, opened, restored},
		"the directory restored twice":           {restored, opened, restored},
		"the log removed twice":                  {logRemoved, opened, logRemoved},
		"the log removed, and put back":          {logRemoved, opened, logPutBack},
		"later Opens elsewhere":                  {opened, logPutBack, elsewhere, elsewhere},
		"an earlier Open elsewhere":              {elsewhere, opened, logPutBack},
		"removed twice, and an Open elsewhere":   {removed, opened, removed, elsewhere},
		"the Open of another name, and put back": {renamed, opened, logPutBack},
	} {
		for _, used := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				play(t, func(stage *stage) {
					s := scene{stage: stage, disk: stage.NewDisk("state")}
					if used {
						first := s.clientOn(s.disk)
						s.put(first, "first")
						s.is(first.Close(), nil)
					}
					s.snapshot = s.disk.Copy()
					writer, release := s.clientOn(s.disk, "node-1"), s.holdAt("node-1", anyRequest)
					stale := s.background(func() (Verdict, error) { return writer.Put(s.ctx, object, []byte("stale")) })
					for _, step := range steps {
						step(s)
					}
					s.put(s.client("node-2"), "newer")
					release()
					s.expect(Closed)(stale())
					s.put(writer, "later")
				})
			})
		}
	}
}

func TestAWriteThatBeginsAfterItsDirectoryWasRemovedPassesAnotherDirectorysOpen(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		writer := s.clientOn(disk)
		s.put(writer, "first")
		s.sleep(time.Second)
		must.Get(s.client().Open(s.ctx, object))
		disk.ReplaceWith(s.NewDisk("empty"))
		s.put(writer, "second")
	})
}

func TestAnOpenStopsAWriteThatBeganWhileItsFenceWasOnItsWay(t *testing.T) {
	playAt(t, pb.Level3, func(s *stage) {
		disk, held := s.NewDisk("state"), map[string]bool{"node-1": true, "node-2": true}
		s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			for held[node] && request.GetPing() == nil && (node == "node-1" || request.GetOpen() != nil) {
				s.nodes[node].NewSignal().Wait(s.ctx, 10*time.Millisecond)
			}
			return decide()
		}
		open := s.background(func() (Verdict, error) {
			_, err := s.clientOn(disk, "node-2").Open(s.ctx, object)
			return Verdict{}, err
		})
		put := s.background(func() (Verdict, error) { return s.clientOn(disk, "node-1").Put(s.ctx, object, nil) })
		held["node-2"] = false
		must.Get(open())
		held["node-1"] = false
		s.equal("the reason", s.expect(Closed)(put()).Closure.Reason, Resolved)
	})
}

func TestAnOpenLeavesWritesToOtherObjectsAndOfOtherClients(t *testing.T) {
	play(t, func(s *stage) {
		disk, release := s.NewDisk("state"), s.holdAt("node-1", isCommit)
		s.callerAt = map[string]string{"node-1": "another"}
		elsewhere := s.background(func() (Verdict, error) { return s.clientOn(disk, "node-1").Put(s.ctx, "site/8", nil) })
		anothers := s.background(func() (Verdict, error) { return s.client("node-1").Put(s.ctx, object, nil) })
		must.Get(s.clientOn(disk, "node-2").Open(s.ctx, object))
		release()
		s.expect(Committed)(elsewhere())
		s.expect(Committed)(anothers())
	})
}

func TestAnOpenOnAFullDiskSucceedsOnlyIfNoWriteIsUnderWay(t *testing.T) {
	play(t, func(s *stage) {
		disk, release := s.NewDisk("state"), s.holdAt("node-1", anyRequest)
		put := s.background(func() (Verdict, error) { return s.clientOn(disk, "node-1").Put(s.ctx, object, nil) })
		open := func(disk *machine.Disk) error {
			disk.Full = true
			defer func() { disk.Full = false }()
			_, err := s.clientOn(disk, "node-2").Open(s.within(time.Second), object)
			return err
		}
		s.equal("the Open is refused for want of room", host.NoRoom(open(disk)), true)
		release()
		s.expect(Committed)(put())
		s.is(open(disk), nil)
	})
}

func TestASessionsHeadIsNotBelowAVersionThatItHasSettled(t *testing.T) {
	play(t, func(s *stage) {
		disk, held := s.NewDisk("state"), true
		s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			for request.GetOpen() != nil && held {
				s.nodes[node].NewSignal().Wait(s.ctx, 10*time.Millisecond)
			}
			if isCommit(request) {
				return nil
			}
			return reply
		}
		var session *Session
		open := s.background(func() (_ Verdict, err error) {
			session, err = s.clientOn(disk, "node-2").Open(s.ctx, object)
			return Verdict{}, err
		})
		writer := s.clientOn(disk, "node-1")
		must.Get(writer.Head(s.ctx, object)) // So the write knows the Open's fence when it begins.
		s.expect(Unknown)(writer.Put(s.within(time.Second), object, nil))
		held = false
		must.Get(open())
		s.equal("the settled write", session.Settled()[0].Outcome, Committed)
		s.equal("the head", session.Head(), session.Settled()[0].Receipt.Head())
	})
}

func TestAnOpenStopsARunningWriteWithAnotherStateDirectory(t *testing.T) {
	play(t, func(s *stage) {
		writer, release := s.client("node-1"), s.holdAt("node-1", isCommit)
		stale := s.background(func() (Verdict, error) { return writer.Put(s.ctx, object, []byte("stale")) })
		s.equal("recorded", must.Get(s.client("node-2").Open(s.ctx, object)).Recorded(), true)
		release()
		s.expect(Closed)(stale())
		s.put(writer, "later")
	})
}

func TestBelowLevel4TheStateDirectoryAloneStopsARunningWrite(t *testing.T) {
	playAt(t, pb.Level3, func(s *stage) {
		disk, release := s.NewDisk("state"), s.holdAt("node-1", anyRequest)
		stale := s.background(func() (Verdict, error) { return s.clientOn(disk, "node-1").Put(s.ctx, object, nil) })
		s.equal("recorded", must.Get(s.clientOn(disk, "node-2").Open(s.ctx, object)).Recorded(), false)
		release()
		s.expect(Closed)(stale())
	})
}

func TestAWriteThatBeginsAfterAnOpenCommits(t *testing.T) {
	play(t, func(s *stage) {
		disk, other := s.NewDisk("state"), s.NewDisk("other")
		beside, warm, ended := s.clientOn(disk), s.client(), s.clientOn(other)
		s.put(ended, "first")
		s.is(ended.Close(), nil)
		s.put(beside, "second")
		s.put(warm, "third")
		must.Get(s.clientOn(disk).Open(s.ctx, object))
		s.put(beside, "with the Open's directory")
		s.put(warm, "with another, and an old hint")
		s.put(s.clientOn(other), "with another, and an old proof")
		s.put(s.client(), "with a new one")
	})
}

func TestAWriteThatBeginsAfterFailedOpensCommits(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "first")
		for _, arrives := range []bool{true, false} {
			s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
				if arrives || request.GetOpen() == nil {
					if reply := decide(); request.GetOpen() == nil {
						return reply
					}
				}
				return nil
			}
			_, err := c.Open(s.within(time.Second), object)
			s.is(err, context.DeadlineExceeded)
		}
		s.script = nil
		s.put(c, "second")
	})
}

func TestTheHintOfAReplacedLeaderClosesNoWrite(t *testing.T) {
	play(t, func(s *stage) {
		must.Get(s.client().Open(s.ctx, object))
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			if request.GetPrepare() != nil {
				reply.Fence, reply.Tenure = new(pb.Writer), 7
			}
			return reply
		}
		s.put(s.client(), "first")
	})
}

// Nothing tells such a write from one that began before the Open.
func TestAnOpenThatItsDirectoryHasForgottenClosesOnlyTheNextWrite(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		run := func(outcome Outcome) {
			c := s.clientOn(disk)
			s.expect(outcome)(c.Put(s.ctx, object, nil))
			s.is(c.Close(), nil)
		}
		run(Committed)
		snapshot, opener := disk.Copy(), s.clientOn(disk)
		must.Get(opener.Open(s.ctx, object))
		s.is(opener.Close(), nil)
		snapshot.CopyFile("intents.log", disk)
		run(Closed)
		run(Committed)
	})
}

func TestARestoreWithoutAnOpenClosesNoWrite(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		first := s.clientOn(disk)
		must.Get(first.Open(s.ctx, object))
		s.is(first.Close(), nil)
		snapshot := disk.Copy()
		s.put(s.client(), "another directory's")
		release := s.holdAt("node-1", anyRequest)
		write := s.background(func() (Verdict, error) { return s.clientOn(disk, "node-1").Put(s.ctx, object, nil) })
		snapshot.CopyFile("intents.log", disk)
		release()
		s.expect(Committed)(write())
	})
}

func TestTheUsualCommitAsksTheShardNothingAboutOpens(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		first := s.clientOn(disk)
		must.Get(first.Open(s.ctx, object))
		s.requests = nil
		s.put(first, "first")
		s.put(first, "second")
		s.is(first.Close(), nil)
		s.put(s.clientOn(disk), "after a restart")
		s.equal("a request has a beginning", slices.ContainsFunc(s.requests, func(r *pb.Request) bool { return r.Beginning != nil }), false)
		s.equal("the calls", s.calls(), []string{"Commit", "Commit", "Prepare", "Commit"})
	})
}

// relay begins a write as the gateway does.
func (s *stage) relay(c *Client) context.Context {
	s.is(c.state.Refresh(s.ctx), nil)
	begun := c.state.Heads(object).BeginWrite(s.ctx, c.knownOf(object).get().fence)
	s.Cleanup(begun.End)
	begun.Relay()
	return begun.Within(s.ctx)
}

func TestARelayedWriteIsLeftToItsCallerAfterAnUnknownOpen(t *testing.T) {
	play(t, func(s *stage) {
		gateway := s.client()
		s.put(gateway, "first")
		must.Get(s.client().Open(s.ctx, object))
		must.Get(gateway.Head(s.ctx, object)) // The write may have waited in its socket during this read.
		v := s.expect(Unknown)(gateway.Put(s.relay(gateway), object, nil))
		s.is(v.Cause, intent.ErrMayPrecedeOpen)
		s.expect(Committed)(gateway.Put(s.relay(gateway), object, nil, WithID(v.ID)))
		s.requests = nil
		s.expect(Committed)(gateway.Put(s.relay(gateway), object, nil))
		s.equal("the next one has a beginning", s.requests[0].Beginning != nil, false)
	})
}

// So the gateway need not know whether its caller is still there.
func TestARelayedWriteThatHasSentNothingStopsAtAnotherDirectorysOpen(t *testing.T) {
	play(t, func(s *stage) {
		gateway, release := s.client("node-1"), s.holdAt("node-1", anyRequest)
		write := s.background(func() (Verdict, error) { return gateway.Put(s.relay(gateway), object, nil) })
		must.Get(s.client("node-2").Open(s.ctx, object))
		release()
		s.is(s.expect(Unknown)(write()).Cause, intent.ErrMayPrecedeOpen)
	})
}

func TestAnOpenOnAFullDiskIsRefusedWhileAGatewayRuns(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		gateway := s.clientOn(disk).state.WatchOpens()
		gateway.Look(s.ctx)
		gateway.Confirm()
		disk.Full = true
		_, err := s.clientOn(disk).Open(s.within(time.Second), object)
		s.equal("the Open is refused for want of room", host.NoRoom(err), true)
		gateway.Close()
		must.Get(s.clientOn(disk).Open(s.within(time.Second), object))
		disk.Full = false
	})
}
