package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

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
