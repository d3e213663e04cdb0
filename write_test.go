package ledgerlock

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestPutTakesOneRoundTripWithFreshKeysAndTwoWithout(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		for _, step := range []struct {
			name   string
			before func()
			want   string
		}{
			{"first", func() {}, "[Prepare Commit]"},
			{"second", func() {}, "[Commit]"},
			{"after a notice", func() { s.rotate(false); s.sleep(time.Second) }, "[Commit]"},
			{"after two notices", func() { s.rotate(false); s.rotate(false); s.sleep(time.Second) }, "[Prepare Commit]"},
			{"after an emergency", func() { s.rotate(true); s.sleep(time.Second) }, "[Prepare Commit]"},
			{"after a short silence", func() { s.sleep(period / 3) }, "[Commit]"},
			{"after a long silence", func() { s.sleep(period / 2) }, "[Prepare Commit]"},
			{"on a new connection", func() { s.Pipes()[0].Reset(); s.sleep(time.Second) }, "[Prepare Commit]"},
		} {
			step.before()
			v := s.put(c, step.name)
			s.equal(step.name, s.calls(), step.want)
			s.equal("key generation", v.Receipt.KeyGeneration, s.keyring.Active)
			s.equal("earlier", v.Earlier, false)
		}
	})
}

func TestRetryOfLargeContentsDoesNotSendThem(t *testing.T) {
	play(t, func(s *stage) {
		id, contents := WithID(must.Get(s.client().NewID(s.ctx))), make([]byte, maxBlindRetry+1)
		s.calls()
		first := s.expect(Committed)(s.client().Put(s.ctx, object, contents, id))
		s.equal("first", s.calls(), "[Lookup Commit]")
		s.equal("earlier", first.Earlier, false)
		again := s.expect(Committed)(s.client().Put(s.ctx, object, contents, id))
		s.equal("receipt", *again.Receipt, *first.Receipt)
		s.equal("earlier", again.Earlier, true)
		contents[0]++
		s.expect(Reused)(s.client().Put(s.ctx, object, contents, id))
		s.equal("retries", s.calls(), "[Lookup Lookup]")
	})
}

func TestRotationInFlight(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		rotateOnce := func(emergency bool) {
			s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
				s.script = nil
				s.rotate(emergency)
				return decide()
			})
		}
		rotateOnce(false)
		v := s.expect(Committed)(c.Commit(s.ctx, object, Head{}, []byte("a")))
		s.equal("key generation", v.Receipt.KeyGeneration, 2)
		rotateOnce(true)
		s.equal("reason", s.expect(Closed)(c.Commit(s.ctx, object, v.Receipt.Head(), nil)).Closure.Reason, KeyRetired)
		rotateOnce(true)
		s.equal("a Put's attempt", s.put(c, "b").Receipt.Attempt, 2)
	})
}

func TestIntentIsDurableBeforeTheFirstSend(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		s.onCommit(func(t *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			if !bytes.Contains(disk.Durable("intents.log"), must.Get(t.MarshalVT())) {
				s.Error("a request was sent before it was durable")
			}
			return decide()
		})
		s.put(c, "a")
		s.put(c, "b")
	})
}

// outbox is an application's own intent store, for one object.
type outbox struct {
	requests map[ID][]byte
	failure  error
}

func (o *outbox) Save(_ context.Context, _ string, id ID, request []byte) error {
	if o.failure == nil {
		o.requests[id] = bytes.Clone(request)
	}
	clear(request) // it is the store's by now
	return o.failure
}

func (o *outbox) Load(_ context.Context, _ string, id ID) ([]byte, error) { return o.requests[id], nil }
func (o *outbox) Settle(_ string, id ID)                                  { delete(o.requests, id) }

func (o *outbox) Unsettled(context.Context, string) ([]ID, error) {
	return slices.SortedFunc(maps.Keys(o.requests), ID.Compare), nil
}

func TestApplicationsOwnIntentStore(t *testing.T) {
	play(t, func(s *stage) {
		store := &outbox{requests: map[ID][]byte{}}
		client := func() *Client { return s.clientWith(nil, WithIntentStore(store)) }
		c := client()
		s.onCommit(func(t *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
			if !bytes.Contains(store.requests[ID(t.Id)], must.Get(t.MarshalVT())) {
				s.Error("a request was sent before it was saved")
			}
			return decide()
		})
		s.put(c, "a")
		s.equal("intents after a verdict", len(store.requests), 0)

		s.requests, store.failure = nil, syscall.ENOSPC
		_, err := c.Put(s.ctx, object, nil)
		s.is(err, syscall.ENOSPC)
		s.sleep(time.Second)
		s.equal("calls after a failed save", s.calls(), "[]")

		store.failure = nil
		s.doubt(c, "b", true)
		s.equal("intents in doubt", len(store.requests), 1)
		s.is(c.Close(), nil)
		must.Get(client().Open(s.ctx, object))
		s.equal("intents after the next process has opened", len(store.requests), 0)
	})
}

func TestLaterErrorNeverHidesAnAmbiguousTry(t *testing.T) {
	for _, status := range []pb.Reply_Status{
		pb.Reply_BUSY, pb.Reply_UNAVAILABLE, pb.Reply_NOT_LEADER, pb.Reply_INVALID, pb.Reply_DENIED, pb.Reply_TOO_OLD, pb.Reply_HALTED, 99,
	} {
		t.Run(status.String(), func(t *testing.T) {
			play(t, func(s *stage) {
				c, copies := s.client(), 0
				s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
					if copies++; copies > 1 {
						return &pb.Reply{Status: status}
					}
					decide()
					return nil
				})
				v := s.expect(Unknown)(c.Put(s.within(time.Minute), object, []byte("a")))
				if v.Cause == nil || copies < 2 {
					s.Fatalf("cause %v after %d copies", v.Cause, copies)
				}
				s.script = nil
				s.equal("version", s.put(c, "a", WithID(v.ID)).Receipt.Version, 1)
			})
		})
	}
}

func TestProofMustAnswerTheRequest(t *testing.T) {
	restated := func(change func(*proof.Statement)) func(*stage, *pb.Reply) *pb.Reply {
		return func(s *stage, r *pb.Reply) *pb.Reply { return s.restate(r, 0, change) }
	}
	for name, spoil := range map[string]func(*stage, *pb.Reply) *pb.Reply{
		"no proof":          func(_ *stage, r *pb.Reply) *pb.Reply { r.Proofs = nil; return r },
		"changed statement": func(_ *stage, r *pb.Reply) *pb.Reply { r.Proofs[0].Statement[40]++; return r },
		"changed signature": func(_ *stage, r *pb.Reply) *pb.Reply { r.Proofs[0].Signature[0]++; return r },
		"signed by a client": func(s *stage, r *pb.Reply) *pb.Reply {
			return attest(s.issue(pki.Identity{Role: pki.Client, Name: "other"}), r)
		},
		"signed in another cluster": func(_ *stage, r *pb.Reply) *pb.Reply {
			return attest(must.Get(must.Get(pki.NewIssuer(machine.Epoch)).Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, machine.Epoch)), r)
		},
		"other object":     restated(func(st *proof.Statement) { st.Object += "x" }),
		"other ID":         restated(func(st *proof.Statement) { st.ID[15]++ }),
		"a state":          restated(func(st *proof.Statement) { st.Kind = proof.State }),
		"an older refusal": restated(func(st *proof.Statement) { st.Kind, st.Reason, st.Attempt = proof.Refusal, proof.Fenced, 0 }),
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply { return spoil(s, decide()) })
				s.is(s.expect(Unknown)(s.client().Put(s.ctx, object, []byte("a"))).Cause, ErrBadProof)
			})
		})
	}
}

func TestOneIDHasOneVerdict(t *testing.T) {
	play(t, func(s *stage) {
		first := s.put(s.client(), "a")
		s.rotate(false)
		s.rotate(false)
		again := s.expect(Committed)(s.client().Commit(s.ctx, object, Head{Version: 9}, []byte("a"), WithID(first.ID)))
		s.equal("statement", again.Statement(), first.Statement())
		s.equal("earlier", again.Earlier, true)
		other := s.expect(Reused)(s.client().Put(s.ctx, object, []byte("b"), WithID(first.ID)))
		s.equal("the original", other.Receipt, first.Receipt)
		s.equal("matches", []bool{other.Matches([]byte("a")), other.Matches([]byte("b"))}, "[true false]")
	})
}

func TestNamingAnUnsettledIDResendsItsRequest(t *testing.T) {
	for _, test := range []struct {
		name, text string
		overtaken  bool
		want       Outcome
		attempts   string
		head       Version
	}{
		{"same contents", "a", false, Committed, "[1]", 1},
		{"other contents", "b", false, Reused, "[1]", 1},
		{"same contents, refused", "a", true, Committed, "[1 2]", 2},
		{"other contents, refused", "b", true, Reused, "[1]", 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				id := s.doubt(s.clientOn(disk), "a", false)
				original := s.requests[1].GetCommit()
				if test.overtaken {
					s.put(s.client(), "another writer")
				}
				var attempts []uint32
				s.onCommit(func(t *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
					if attempts = append(attempts, t.Attempt); t.Attempt == 1 && !bytes.Equal(must.Get(t.MarshalVT()), must.Get(original.MarshalVT())) {
						s.Error("the request was sealed afresh")
					}
					return decide()
				})
				c := s.clientOn(disk.Copy())
				s.equal("ID", s.expect(test.want)(c.Put(s.ctx, object, []byte(test.text), WithID(id))).ID, id)
				s.equal("attempts", attempts, test.attempts)
				s.equal("head", must.Get(c.Head(s.ctx, object)).Version, test.head)
			})
		})
	}
}

func TestWriteThatRunsOutOfAttemptsClosesItsID(t *testing.T) {
	play(t, func(s *stage) {
		c, rival := s.client(), s.client()
		id := must.Get(c.NewID(s.ctx))
		overtaken := func(Value) ([]byte, error) { s.put(rival, "first"); return []byte("second"), nil }
		v := s.expect(Closed)(c.Update(s.ctx, object, nil, overtaken, WithID(id), WithAttempts(4)))
		s.equal("closure", []any{v.ID, v.Closure.Reason, v.Closure.Head.Version}, []any{id, Resolved, 4})

		refused, failure := false, errors.New("no longer wanted")
		v = s.expect(Closed)(c.Update(s.ctx, object, nil, func(current Value) ([]byte, error) {
			if refused = !refused; refused {
				return overtaken(current)
			}
			return nil, failure
		}))
		s.is(v.Cause, failure)
		_, err := c.Update(s.ctx, object, nil, func(Value) ([]byte, error) { return nil, failure })
		s.is(err, failure)
	})
}

func TestPlainCommitAfterRefusedAttemptsResolves(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "mine")
		s.put(s.client(), "theirs")
		id := s.doubt(c, "a", true)
		s.equal("reason", s.expect(Closed)(s.client().Commit(s.ctx, object, Head{Version: 2}, []byte("a"), WithID(id))).Closure.Reason, Resolved)
	})
}

func increment(current Value) ([]byte, error) {
	n, _ := strconv.Atoi(string(current.Contents))
	return []byte(strconv.Itoa(n + 1)), nil
}

func TestUpdateIsKnownByItsChange(t *testing.T) {
	play(t, func(s *stage) {
		first := s.expect(Committed)(s.client().Update(s.ctx, object, []byte("add 1"), increment))
		never := func(Value) ([]byte, error) { return nil, errors.New("called for an ID with a verdict") }
		again := s.expect(Committed)(s.client().Update(s.ctx, object, []byte("add 1"), never, WithID(first.ID)))
		s.equal("receipt", again.Receipt, first.Receipt)
		s.expect(Reused)(s.client().Update(s.ctx, object, []byte("add 2"), never, WithID(first.ID)))
	})
}

func TestAllWritersOfOneObjectFinish(t *testing.T) {
	play(t, func(s *stage) {
		const writers, each = 40, 3
		group, most := host.NewGroup(s.app), uint32(0)
		for range writers {
			group.Go(func() {
				c := s.client()
				for range each {
					most = max(most, s.expect(Committed)(c.Update(s.ctx, object, nil, increment)).Receipt.Attempt)
				}
			})
		}
		group.Wait()
		s.equal("sum", string(must.Get(s.client().Get(s.ctx, object)).Contents), writers*each)
		s.Logf("%d requests in %v; at most %d attempts", len(s.calls()), s.Now(), most)
	})
}

func TestBadInputSendsNothing(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		for _, test := range []struct {
			object string
			size   int
			opts   []WriteOption
			want   string
		}{
			{object, MaxContents + 1, nil, "1 MiB"},
			{"", 0, nil, "1 to 512 bytes"},
			{strings.Repeat("x", 513), 0, nil, "1 to 512 bytes"},
			{"site/\xff", 0, nil, "UTF-8"},
			{"shared/a", 0, nil, "may not write"},
			{object, 0, []WriteOption{WithID(ID{})}, "not a UUIDv7"},
		} {
			if v, err := c.Put(s.ctx, test.object, make([]byte, test.size), test.opts...); err == nil || !strings.Contains(err.Error(), test.want) || v.Outcome != Unknown {
				s.Errorf("got %v and %v, want an error about %q", v.Outcome, err, test.want)
			}
		}
		s.equal("connections", s.dials, 0)
		for _, size := range []int{0, MaxContents} {
			s.put(c, strings.Repeat("x", size))
			s.equal("size", len(must.Get(c.Get(s.ctx, object)).Contents), size)
		}
	})
}

func TestFullDiskSendsNothing(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		s.put(c, "a")
		s.calls()
		disk.Full = true
		_, err := c.Put(s.ctx, object, []byte("b"))
		s.is(err, syscall.ENOSPC)
		s.equal("requests", s.calls(), "[]")
		s.equal("a read", string(must.Get(c.Get(s.ctx, object)).Contents), "a")
		disk.Full = false
		s.equal("version", s.put(c, "c").Receipt.Version, 2)
		s.equal("intents", must.Get(c.Open(s.ctx, object)).Settled(), "[]")
	})
}

func TestResolveAndLookup(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		id := s.doubt(c, "a", false)
		held := s.requests[1]
		s.is(s.expect(Unknown)(c.Lookup(s.ctx, object, id)).Cause, ErrNoVerdict)
		s.expect(Closed)(c.Resolve(s.ctx, object, id))
		s.decide(held)
		s.expect(Closed)(c.Lookup(s.ctx, object, id))
		s.expect(Closed)(c.Put(s.ctx, object, []byte("a"), WithID(id)))

		id = s.doubt(c, "mine", false)
		s.put(s.client(), "theirs", WithID(id))
		s.expect(Reused)(c.Resolve(s.ctx, object, id))
	})
}

func TestErrIsNilOnlyForACommit(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		committed := s.put(c, "a")
		s.is(committed.Err(), nil)
		unknown := must.Get(c.Lookup(s.ctx, object, must.Get(c.NewID(s.ctx))))
		s.is(unknown.Err(), ErrNoVerdict)
		for want, v := range map[error]Verdict{
			ErrUnknown: unknown,
			ErrClosed:  must.Get(c.Commit(s.ctx, object, Head{}, []byte("b"))),
			ErrReused:  must.Get(c.Put(s.ctx, object, []byte("b"), WithID(committed.ID))), // which has a receipt too
		} {
			for _, target := range []error{ErrUnknown, ErrClosed, ErrReused} {
				s.equal(v.String()+" is "+target.Error(), errors.Is(v.Err(), target), errors.Is(want, target))
			}
			carried, _ := errors.AsType[*VerdictError](v.Err())
			s.equal("ID", carried.Verdict.ID, v.ID)
		}
		s.is(Verdict{}.Err(), ErrUnknown)
	})
}

func TestADeletionThatAnotherRunOfItsIDHasJustMadeGetsThatReceipt(t *testing.T) {
	play(t, func(s *stage) {
		first, second := s.client("node-2"), s.client("node-1")
		second.deletesOnce = true
		s.put(first, "a")
		id := WithID(must.Get(first.NewID(s.ctx)))
		release := s.holdAt("node-1", func(r *pb.Request) bool { return r.GetRead() != nil })
		repeat := s.background(func() (Verdict, error) { return second.Delete(s.ctx, object, id) })
		receipt := s.expect(Committed)(first.Delete(s.ctx, object, id)).Receipt
		release()
		s.equal("the receipt", s.expect(Committed)(repeat()).Receipt, receipt)
	})
}

func TestAPutThatIsRefusedAfterALongDelaySoonTriesAgain(t *testing.T) {
	play(t, func(s *stage) {
		c, rival := s.client("node-1"), s.client("node-2")
		var reached, released uint32
		s.script = func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
			for node == "node-1" && request.GetCommit().GetAttempt() > released {
				reached = max(reached, request.GetCommit().Attempt)
				s.nodes[node].NewSignal().Wait(s.ctx, 10*time.Millisecond)
			}
			return decide()
		}
		put := s.background(func() (Verdict, error) { return c.Put(s.ctx, object, []byte("slow")) })
		for released < attemptsPerPause {
			s.sleep(15 * time.Second)
			s.equal("the attempt that waits", reached, released+1)
			s.put(rival, "first")
			released++
		}
		s.sleep(time.Second)
		released++
		began := s.app.Elapsed()
		s.expect(Committed)(put())
		if waited := s.app.Elapsed() - began; waited > 5*time.Second {
			t.Errorf("the Put has paused for %v on an idle cluster", waited)
		}
	})
}

func TestAPutThatCannotBeWrappedAgainIsSealedAgain(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "first")
		w := c.newWrite(s.ctx, object, []byte("second"), nil)
		w.id, w.number, w.made, w.provisional.under = must.Get(c.NewID(s.ctx)), 1, 1, w.view.keys.Next
		w.send(w.build())
		w.durable(result{})
		first := w.sent.parse()

		// The answer brings keys of later generations, and none for the first wrap.
		w.view.keys.Active, w.view.keys.Next = w.view.keys.Active+5, w.view.keys.Next+5
		s.equal("the next action", w.answered(result{reply: new(pb.Reply)}).do, doSave)
		second := w.sending.parse()
		s.equal("the generation", KeyGeneration(second.Wraps[0].Generation), w.view.keys.Active)
		second.Wraps, second.Ciphertext = first.Wraps, first.Ciphertext
		s.equal("whether all else is the same", second.EqualVT(first), true)
	})
}

func TestTheRepeatOfALargeWriteThatHasCommittedUploadsNothing(t *testing.T) {
	play(t, func(s *stage) {
		c, large := s.client(), string(make([]byte, 2*maxBlindRetry))
		for _, arrives := range []bool{true, false} {
			id := s.doubt(c, large, arrives)
			s.requests = nil
			s.equal("earlier", s.put(c, large, WithID(id)).Earlier, true)
			s.equal("it is uploaded", slices.ContainsFunc(s.requests, isCommit), !arrives)
			s.equal("the intents", len(must.Get(c.intents.Unsettled(s.ctx, object))), 0)
		}
	})
}
