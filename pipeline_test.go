package ledgerlock

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// countingRuntime counts the tasks that a client starts.
type countingRuntime struct {
	host.Runtime
	tasks int
}

func (r *countingRuntime) Go(task func()) {
	r.tasks++
	r.Runtime.Go(task)
}

// outcomes collects what a pipeline reports.
type outcomes map[string]int

func (o outcomes) done(v Verdict, err error) {
	if err != nil {
		o["error"]++
	} else {
		o[v.Outcome.String()]++
	}
}

// putMany starts a Put to each of n objects.
func (s *stage) putMany(ctx context.Context, p *Pipeline, n int, opts ...WriteOption) outcomes {
	got := outcomes{}
	for i := range n {
		s.is(p.Put(ctx, fmt.Sprint("site/", i), fmt.Append(nil, "contents ", i), got.done, opts...), nil)
	}
	return got
}

func (s *stage) expectAll(p *Pipeline, got outcomes, outcome string, n int) {
	s.Helper()
	p.Wait()
	s.equal("the outcomes", got, outcomes{outcome: n})
}

func TestPipelineNeedsNoTaskForEachWriteAndSyncsEachFirst(t *testing.T) {
	play(t, func(s *stage) {
		const writes = 500
		disk, rt := s.NewDisk("state"), &countingRuntime{Runtime: s.app}
		profile := &Profile{Credentials: s.issue(s.client().identity), Addresses: []string{"node-1"}}
		c := must.Get(New(profile, func(c *setup.Client) { c.Runtime, c.Network, c.Dir = rt, s.network, s.app.Dir(disk) }))
		s.onCommit(func(t *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			if !bytes.Contains(disk.Durable("intents.log"), must.Get(t.MarshalVT())) {
				s.Error("a request was sent before it was durable")
			}
			return decide()
		})
		p := c.Pipeline(PipelineLimits{})
		for _, round := range []string{"without keys", "with keys", "with an ID", "after two rotations"} {
			var opts []WriteOption
			switch round {
			case "with an ID":
				opts = append(opts, WithID(must.Get(c.NewID(s.ctx))))
			case "after two rotations":
				s.rotate(false)
				s.rotate(false)
				s.sleep(time.Millisecond)
			}
			rt.tasks = 0
			s.expectAll(p, s.putMany(s.ctx, p, writes, opts...), "committed", writes)
			if rt.tasks > writes/5 {
				t.Errorf("%d writes %s started %d tasks", writes, round, rt.tasks)
			}
		}
		for i := range writes {
			value := must.Get(c.Get(s.ctx, fmt.Sprint("site/", i)))
			s.equal("the version and contents", fmt.Sprintf("%d %s", value.Head().Version, value.Contents), fmt.Sprint("4 contents ", i))
			s.equal("the intents", must.Get(c.state.Unsettled(s.ctx, fmt.Sprint("site/", i))), []ID{})
		}
	})
}

func TestPipelineSaysUnknownAndARepeatCommitsNothingTwice(t *testing.T) {
	play(t, func(s *stage) {
		c, arrived := s.client(), 0
		p, id := c.Pipeline(PipelineLimits{}), WithID(must.Get(c.NewID(s.ctx)))
		s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			if arrived++; arrived%2 == 0 {
				decide()
			}
			return nil
		})
		start := s.Now()
		s.expectAll(p, s.putMany(s.within(time.Second), p, 20, id), "unknown", 20)
		if took := s.Now() - start; took > time.Second+2*maxSweep {
			t.Errorf("a context of 1 s ended the writes after %v", took)
		}
		s.script = nil
		s.expectAll(p, s.putMany(s.ctx, p, 20, id), "committed", 20)
		for i := range 20 {
			s.equal("the version", must.Get(c.Head(s.ctx, fmt.Sprint("site/", i))).Version, 1)
		}
	})
}

func TestPipelineLeavesAFailedNodeAndOutlastsABusyOne(t *testing.T) {
	play(t, func(s *stage) {
		p := s.client().Pipeline(PipelineLimits{})
		s.expectAll(p, s.putMany(s.ctx, p, 10), "committed", 10)
		s.nodes[s.connected()[0]].Pause()
		s.expectAll(p, s.putMany(s.within(1500*time.Millisecond), p, 10), "committed", 10)

		until := s.Now() + time.Second
		s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			if s.Now() < until {
				return &pb.Reply{Status: pb.Reply_BUSY, RetryAfterMs: 100}
			}
			return decide()
		})
		s.calls()
		s.expectAll(p, s.putMany(s.within(3*time.Second), p, 10), "committed", 10)
		if sent := len(s.calls()); sent > 10*12 {
			t.Errorf("10 writes sent %d requests to a node that asked for 100 ms of rest", sent)
		}
	})
}

func TestFullPipelineHoldsItsCallerBack(t *testing.T) {
	for name, limits := range map[string]PipelineLimits{"writes": {Writes: 3}, "bytes": {Bytes: 3 * len("contents 0")}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				p := s.client().Pipeline(limits)
				s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
					s.sleep(100 * time.Millisecond)
					return decide()
				})
				got := s.putMany(s.ctx, p, 3)
				s.is(p.Put(s.within(50*time.Millisecond), "site/late", []byte("x"), got.done), context.DeadlineExceeded)
				s.is(p.Put(s.ctx, "site/large", make([]byte, 1000), got.done), nil)
				if got["committed"] == 0 {
					t.Error("a write started while the pipeline was full")
				}
				s.expectAll(p, got, "committed", 4)
			})
		})
	}
}

func TestPipelineRefusesWhatTheBlockingCallsRefuse(t *testing.T) {
	play(t, func(s *stage) {
		c, got := s.client(), outcomes{}
		p := c.Pipeline(PipelineLimits{Writes: 1})
		s.is(p.Put(s.ctx, "other/1", nil, got.done), ErrDenied)
		if p.Put(s.ctx, object, make([]byte, MaxContents+1), got.done) == nil || p.Commit(s.ctx, "", Head{}, nil, got.done) == nil {
			t.Error("bad input was accepted")
		}
		s.equal("the requests", s.calls(), []string{})

		session := must.Get(c.Open(s.ctx, object))
		s.is(p.SessionCommit(s.ctx, session, Head{}, nil, got.done), nil)
		s.is(p.As(s.client()).Commit(s.ctx, object, Head{Version: 1}, nil, got.done), nil)
		s.is(p.SessionCommit(s.ctx, session, Head{Version: 2}, nil, got.done), nil)
		s.is(p.SessionCommit(s.ctx, session, Head{Version: 2}, nil, func(_ Verdict, err error) { s.is(err, ErrFenced) }), nil)
		p.Wait()
		s.equal("the outcomes", got, outcomes{"committed": 2, "closed": 1})
	})
}

func TestClosingTheClientEndsAPipelinesWrites(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		p := c.Pipeline(PipelineLimits{})
		s.onCommit(func(*pb.Transaction, func() *pb.Reply) *pb.Reply { return nil })
		got := s.putMany(s.ctx, p, 5)
		s.sleep(time.Second)
		s.is(c.Close(), nil)
		s.expectAll(p, got, "unknown", 5)
		s.expectAll(p, s.putMany(s.ctx, p, 5), "error", 5)
	})
}

// slowOutbox is an application's store whose every change takes a while.
type slowOutbox struct {
	*outbox
	s *stage
}

func (o slowOutbox) Save(ctx context.Context, object string, id ID, request []byte) error {
	o.s.sleep(time.Second)
	return o.outbox.Save(ctx, object, id, request)
}

func (o slowOutbox) Settle(object string, id ID) {
	o.s.sleep(time.Second)
	o.outbox.Settle(object, id)
}

func TestApplicationsOwnStoreDoesNotHoldUpAPipeline(t *testing.T) {
	play(t, func(s *stage) {
		store := slowOutbox{&outbox{requests: map[ID][]byte{}}, s}
		p := s.clientWith(nil, WithIntentStore(store)).Pipeline(PipelineLimits{})
		s.onCommit(func(t *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			if store.requests[ID(t.Id)] == nil {
				s.Error("a request was sent before it was stored")
			}
			return decide()
		})
		start := s.Now()
		s.expectAll(p, s.putMany(s.ctx, p, 10), "committed", 10)
		if took := s.Now() - start; took > 3*time.Second || len(store.requests) > 0 {
			t.Errorf("the writes took %v, and left %d intents", took, len(store.requests))
		}
	})
}

// A write's memory is used again, so it must not be while the state directory keeps the request.
func TestLaterWritesLeaveAnUnsettledRequestIntact(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		var ids []ID
		for range 8 { // The race detector makes a pool drop some of what it is given.
			ids = append(ids, s.doubt(c, "in doubt", false))
			s.put(c, "the next")
		}
		for _, id := range ids {
			if k := must.Get(c.begin(s.ctx, object)); k.parseSaved(must.Get(c.state.Load(s.ctx, object, id)), id) == nil {
				t.Errorf("the request of %s has been overwritten", id)
			}
		}
	})
}

func TestPipelineReadsWithoutATaskForEach(t *testing.T) {
	play(t, func(s *stage) {
		const objects = 300
		writer := s.client().Pipeline(PipelineLimits{})
		s.expectAll(writer, s.putMany(s.ctx, writer, objects), "committed", objects)
		rt := &countingRuntime{Runtime: s.app}
		profile := &Profile{Credentials: s.issue(s.client().identity), Addresses: []string{"node-1"}}
		c := must.Get(New(profile, func(c *setup.Client) { c.Runtime, c.Network, c.Dir = rt, s.network, s.app.Dir(s.NewDisk("state")) }))
		p, answers := c.Pipeline(PipelineLimits{}), 0
		for i := range objects {
			s.is(p.Head(s.ctx, fmt.Sprint("site/", i), func(head Head, err error) {
				answers++
				s.equal("the head", []any{head.Version, err}, "[1 <nil>]")
			}), nil)
			s.is(p.Get(s.ctx, fmt.Sprint("site/", i), func(value Value, err error) {
				answers++
				s.equal("the contents", []any{string(value.Contents), err}, []any{fmt.Sprint("contents ", i), nil})
			}), nil)
		}
		s.is(p.Get(s.ctx, "site/absent", func(_ Value, err error) {
			answers++
			s.is(err, ErrNotFound)
		}), nil)
		if p.Head(s.ctx, "", func(Head, error) { s.Error("a read that never started has ended") }) == nil {
			s.Error("an empty name was accepted")
		}
		p.Wait()
		if s.equal("the answers", answers, 2*objects+1); rt.tasks > objects/5 {
			s.Errorf("%d reads started %d tasks", answers, rt.tasks)
		}
	})
}

// A read's memory is used again, and its nonce must not be.
func TestPipelineRefusesTheAnswerToAnEarlierRead(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		var first *pb.Reply
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if first == nil {
				first = decide()
			}
			return first.CloneVT()
		}
		p, refused := c.Pipeline(PipelineLimits{Writes: 1}), 0
		for range 8 {
			s.is(p.Head(s.ctx, object, func(_ Head, err error) {
				if errors.Is(err, ErrBadProof) {
					refused++
				}
			}), nil)
		}
		p.Wait()
		s.equal("the answers that were refused", refused, 7)
	})
}

func TestReadThatShowsARollbackHoldsUpNoOtherInItsPipeline(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		s.wipe()
		s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if request.Seen = nil; request.GetEvidence() != nil {
				return nil
			}
			return decide()
		}
		p, start := c.Pipeline(PipelineLimits{}), s.Now()
		var rolledBack, other error = nil, context.Canceled
		s.is(p.Head(s.within(time.Minute), object, func(_ Head, err error) { rolledBack = err }), nil)
		s.sleep(100 * time.Millisecond)
		s.is(p.Head(s.ctx, "site/other", func(_ Head, err error) {
			other = err
			s.equal("it ended within a second", s.Now()-start < time.Second, true)
		}), nil)
		p.Wait()
		s.is(rolledBack, ErrRolledBack)
		s.is(other, nil)
	})
}

func TestAPipelinesReadsHoldNoMoreContentsThanItsLimit(t *testing.T) {
	play(t, func(s *stage) {
		const reads, size = 40, 200 << 10
		c := s.client()
		s.expect(Committed)(c.Put(s.ctx, object, make([]byte, size)))
		p, read, most := c.Pipeline(PipelineLimits{Bytes: 2 * MaxContents}), 0, 0
		s.requests = nil
		for range reads {
			s.is(p.Get(s.ctx, object, func(v Value, err error) {
				s.is(err, nil)
				s.equal("the size", len(v.Contents), size)
				s.sleep(10 * time.Millisecond) // All the other replies arrive meanwhile.
				read, most = read+1, max(most, p.loop.bytes)
			}), nil)
		}
		p.Wait()
		s.equal("the reads", read, reads)
		s.equal("the most bytes are within the limit", most >= size && most <= 2*MaxContents, true)
		s.equal("the bytes left", p.loop.bytes, 0)
		sent := len(s.calls())
		s.equal("some are sent twice, and none more often", sent > reads && sent < 2*reads, true)
	})
}
