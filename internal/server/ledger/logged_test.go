package ledger

import (
	"bytes"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func gateAt(level uint32) *Gate {
	g := *gate
	g.Level = func() uint32 { return level }
	return &g
}

// commitOn is the usual commit, which has seen the head that it expects.
func (s *shard) commitOn(id int, head proof.Head) *pb.Request {
	request := s.commit(tx{id: id, contents: "next", by: "1a"})
	request.Seen, request.GetCommit().Expected = head.Message(), head.Message()
	return request
}

func (s *shard) first() proof.Head {
	return s.want(s.commit(tx{id: 1, contents: "first", by: "1a", replacing: "0-"}), "v1 under key 1").Head
}

func TestTheLogLeavesOutHeadsThatTheChainImpliesAndReadersGetThemBack(t *testing.T) {
	for level, copies := range []int{1, 0} {
		script(t, func(s *shard) {
			head := s.first()
			request := s.commitOn(2, head)
			logged := must.Get(s.Admit(request, gateAt(uint32(level))))
			must.Equal(t, bytes.Count(must.Get(logged.MarshalVT()), head.Hash[:]), copies)
			must.Do(s.apply(logged))
			must.Equal(t, s.describe(nil), "v2 under key 1")

			reply := new(pb.Reply)
			must.Do(s.History(gate.Cluster, object, &pb.Read{Limit: 1, Contents: true}, 2, reply))
			read := reply.Contents[0].Transaction
			must.Equal(t, proof.HeadOf(read.Expected), head)
			must.Equal(t, read.ExpectsPrevious, false)
			must.Equal(t, proof.Binding(gate.Cluster, object, read), proof.Binding(gate.Cluster, object, request.GetCommit()))
		})
	}
}

func TestAHeadThatIsNotInTheChainIsStillJudged(t *testing.T) {
	s := newShard(t)
	forked := s.first()
	forked.Hash[0]++
	ask := func(request *pb.Request) string {
		must.Do(s.apply(must.Get(s.Admit(request, gateAt(1)))))
		return s.describe(nil)
	}
	request := s.commitOn(2, forked)
	must.Equal(t, ask(request), "DIVERGED")
	request.Seen, request.GetCommit().ExpectsPrevious = nil, true // Only the log's own word counts.
	must.Equal(t, ask(request), "closed "+proof.HeadMoved.String())
}

func TestOfTwoShortenedCommitsOnOneHeadOnlyTheFirstCommits(t *testing.T) {
	s := newShard(t)
	head := s.first()
	one, two := must.Get(s.Admit(s.commitOn(2, head), gateAt(1))), must.Get(s.Admit(s.commitOn(3, head), gateAt(1)))
	must.Do(s.apply(one))
	must.Equal(t, s.describe(nil), "v2 under key 1")
	must.Do(s.apply(two))
	must.Equal(t, s.describe(nil), "closed "+proof.HeadMoved.String())
}
